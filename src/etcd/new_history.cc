#include "etcd/new_history.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "daemon/process.h"
#include "etcd/command_line.h"
#include "etcd/disk_copy.h"
#include "etcd/tuning.h"
#include "etcd/wal_follower.h"

namespace tierswap {

Result<> begin_new_history(const EtcdMemberConfig& config) {
  const std::filesystem::path member = config.data / kMemberFolder;
  const Result<LogSummary> log = summarize_log(member);
  if (!log) return fail(log);
  WalFollower follower(member);
  if (!follower.counter()) return fail(Code::corrupt, "this member's log has no owner");
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  const uint64_t term = std::chrono::floor<std::chrono::milliseconds>(now).count();
  DiskCopy copy(config.data);
  if (Result<> linked = copy.link_own(log->end); !linked) return linked;
  return copy.install(follower.owner().member, term);
}

// That log has one entry for each member.
Result<> write_first_log(const EtcdMemberConfig& config) {
  const auto is_written = [&] {
    const Result<LogSummary> log = summarize_log(config.data / kMemberFolder);
    return log && log->end.index >= config.peers.size();
  };
  if (is_written()) return {};
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return fail_errno("cannot fork");
  if (child == 0) {
    if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent)
      spdlog::error("{}", exec_program(etcd_command(config, false)).error().message);
    ::_exit(1);
  }
  for (; !is_written(); std::this_thread::sleep_for(tuning::kEtcdFirstLogPollInterval)) {
    if (::waitpid(child, nullptr, WNOHANG) != 0)
      return fail(Code::invalid, "etcd has ended before it wrote its first log");
  }
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
  return {};
}

}  // namespace tierswap
