#include <fmt/core.h>
#include <unistd.h>

#include <csignal>

#include "admin/setup/cluster_folder.h"
#include "cli/cluster/local_cluster.h"
#include "cli/commands/plan_options.h"

namespace tierswap {
namespace {

struct Options {
  std::string directory = "tierswap-cluster";
  ClusterPlan plan;
};

// Blocks the signals that stop the cluster, and SIGCHLD, so that they can be waited for.
class Signals {
 public:
  Signals() {
    sigemptyset(&watched_);
    for (const int signal : {SIGINT, SIGTERM, SIGCHLD}) sigaddset(&watched_, signal);
    struct sigaction hang_up{};
    ::sigaction(SIGHUP, nullptr, &hang_up);
    if (hang_up.sa_handler != SIG_IGN) sigaddset(&watched_, SIGHUP);
    ::pthread_sigmask(SIG_BLOCK, &watched_, nullptr);
  }

  // Returns early when a child exits.
  bool asked_to_stop(time_t within_s) const {
    const timespec timeout{.tv_sec = within_s};
    const int signal = ::sigtimedwait(&watched_, nullptr, &timeout);
    return signal > 0 && signal != SIGCHLD;
  }

 private:
  sigset_t watched_{};
};

void show_progress(const std::string& progress) {
  static std::string shown;
  if (progress == std::exchange(shown, progress)) return;
  if (::isatty(STDERR_FILENO)) {
    fmt::print(stderr, "\r\033[K{}", progress);
  } else if (!progress.empty()) {
    fmt::print(stderr, "{}\n", progress);
  }
}

Result<> up(const Options& options) {
  const Signals signals;
  if (ClusterFolder(options.directory).holds_cluster()) {
    fmt::print(stderr, "{} keeps its nodes, settings and data.\n", options.directory);
  }
  const auto on_progress = [&](const std::string& progress) {
    show_progress(progress);
    return !signals.asked_to_stop(0);
  };
  const auto cluster =
      LocalCluster::start(options.directory, options.plan, {.on_progress = on_progress});
  show_progress("");
  if (!cluster) return fail(cluster);

  fmt::print(stderr,
             "The cluster is ready. Ctrl-C stops it. In another terminal, try:\n"
             "  tierswap vm add vm0 --cluster {0} --host 0 --size 512MiB --quota 512MiB\n"
             "  tierswap status --cluster {0}\n",
             options.directory);
  while (!signals.asked_to_stop(1)) {
    (*cluster)->reserve_added_ports();
    for (const std::string& name : (*cluster)->reap()) {
      fmt::print(stderr, "{} has exited; see {}\n", name, (*cluster)->find(name)->log.string());
    }
  }
  return {};
}

const Command kUp([](CLI::App& program) {
  CLI::App& command = add_command(program, "up", "Run a whole cluster on this machine",
                                  "tierswap up --dir /var/tmp/cluster --hosts 2 --pool-nodes 3");
  const auto options = std::make_shared<Options>();
  command.option_defaults()->always_capture_default();
  command.add_option("--dir", options->directory, "Where it keeps everything")->type_name("DIR");
  command.add_option("--hosts", options->plan.hosts, "How many hosts");
  command.add_option("--pool-nodes", options->plan.pool_nodes, "How many pool nodes");
  command.add_option("--etcd-nodes", options->plan.etcd_nodes, "How many etcd members");
  add_plan_options(command, options->plan);
  command.add_flag(kPinWaiverFlag, options->plan.may_lose_pinned_stores, kPinWaiverHelp);
  on_run(command, [options] { return up(*options); });
});

}  // namespace
}  // namespace tierswap
