#include "cli/commands/override_start.h"

#include <fmt/core.h>

#include "admin/admin.h"
#include "admin/health.h"
#include "format/remedy.h"
#include "registry/names.h"

namespace tierswap {
namespace {

struct Options {
  std::string cluster;
  uint32_t host = 0;
  bool force = false;
};

Result<> override_start(pb::Remedy remedy, const Options& options) {
  const auto admin = Admin::open(options.cluster);
  if (!admin) return fail(admin);
  const Result<pb::HostStatus> status = (*admin)->status_of(options.host);
  if (!status) return fail(status);
  const std::string name = host_name(options.host);
  const pb::ShardStatus& shard = status->shard();
  const std::optional<std::string> cost = cost_of(shard, remedy);
  if (!cost) return fail(Code::conflict, name + " is not waiting for this; see `tierswap status`");
  fmt::print(stderr, "{} is waiting for {}.\n{}\n", name, shard.waiting_for(), *cost);
  if (!options.force) return fail(Code::invalid, "nothing was changed; add --force to go ahead");
  return (*admin)->override_start(options.host, remedy, *cost);
}

void define(CLI::App& host, pb::Remedy remedy, const std::string& summary) {
  const std::string verb = verb_for(remedy);
  CLI::App& command =
      add_command(host, verb, summary, fmt::format("tierswap host {} 3 --cluster ./cluster", verb));
  const auto options = std::make_shared<Options>();
  command.group("Subcommands");
  command.add_option("N", options->host, "The N of host/N")
      ->transform(or_name_of("host"))
      ->required();
  add_cluster_option(command, options->cluster);
  command.add_flag("--force", options->force, "Go ahead; without this, only say what is at stake");
  on_run(command, [remedy, options] { return override_start(remedy, *options); });
}

}  // namespace

void define_start_overrides(CLI::App& host) {
  define(host, pb::TRUST_DISK,
         "Let a host serve, although etcd or the pool cannot confirm its disk");
  define(host, pb::TRUST_CATALOG,
         "Let a host that lost its disk take back pool pages that it cannot prove current");
  define(host, pb::DISCARD_PAGES,
         "Let a host give up the pages that it cannot prove to be current");
}

}  // namespace tierswap
