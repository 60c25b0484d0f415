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

}  // namespace

StoredIndex::StoredIndex(Machine machine, const ShardOptions& options)
    : policy(make_policy(options.policy)),
      index(machine.loop, options.secret, *policy),
      journal(machine, index, journal_options(options, machine.nvm.size())) {}

Task<Result<>> StoredIndex::follow(Bytes secret) {
  if (const Result<> followed = co_await journal.follow(); !followed) co_return followed;
  if (!index.secret_check().empty() && index.secret_check() != secret_check_value(secret)) {
    co_return fail(Code::invalid,
                   "the secret is not the running daemon's; restore the file that `secret` names");
  }
  co_return {};
}

}  // namespace tierswap
