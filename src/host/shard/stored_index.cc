#include "host/shard/stored_index.h"

#include <fmt/format.h>

#include "host/shard/secret_check.h"
#include "host/store/local_log.h"

namespace tierswap {
namespace {

Journal::Options journal_options(const ShardOptions& options, uint64_t nvm_bytes) {
  return {.label = fmt::format("{} of cluster {}", host_name(options.owner), options.cluster),
          .extent_bytes = host_extent_bytes(nvm_bytes),
          .max_spare_bytes = host_spare_log_bytes(nvm_bytes),
          .may_grow = true,
          .max_extents = PageLocation::kMaxContainers,
          .is_witnessed = true};
}

// Just after a checkpoint, the commits that a follower has not applied may be the whole log.
Bytes secret_check_in(const Index& index, const std::vector<pb::Commit>& unapplied) {
  if (!index.secret_check().empty()) return index.secret_check();
  for (const pb::Commit& commit : unapplied) {
    for (const auto* changes : {&commit.checkpoint(), &commit.changes()}) {
      for (const Bytes& encoded : *changes) {
        pb::HostChange change;
        if (change.ParseFromString(encoded) && !change.secret_check().empty())
          return change.secret_check();
      }
    }
  }
  return {};
}

}  // namespace

StoredIndex::StoredIndex(Machine machine, const ShardOptions& options)
    : policy(make_policy(options.policy)),
      index(machine.loop, options.secret, *policy),
      journal(machine, index, journal_options(options, machine.nvm.size())) {}

Task<Result<>> StoredIndex::follow(Bytes secret) {
  if (const Result<> followed = co_await journal.follow(); !followed) co_return followed;
  const Bytes check = secret_check_in(index, journal.unapplied_commits());
  if (check.empty())
    co_return fail(Code::invalid,
                   "it has yet to finish its first start on this disk; restart it instead");
  if (check != secret_check_value(secret)) {
    co_return fail(Code::invalid,
                   "the secret is not the running daemon's; restore the file that `secret` names");
  }
  co_return {};
}

}  // namespace tierswap
