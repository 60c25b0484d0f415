#include "host/shard/secret_check.h"

#include <fmt/core.h>

#include "base/rare_path.h"
#include "host/shard/tuning.h"

namespace tierswap {

SecretCheck::SecretCheck(Machine machine, const ShardOptions& options, const Index& index,
                         IndexWriter& index_writer)
    : loop_(machine.loop),
      registry_(machine.etcd),
      index_(index),
      index_writer_(index_writer),
      owner_(options.owner),
      secret_(options.secret),
      check_(secret_check_value(options.secret)) {}

Task<Result<>> SecretCheck::run(StartWait& wait) {
  const bool disk_knows = !index_.secret_check().empty();
  Result<Bytes> expected = index_.secret_check();
  if (!disk_knows) {
    wait.set("etcd, to confirm that its disk is current and its secret is right");
    expected = co_await ask_registry(/*claims=*/false);
    if (!expected) co_return fail(expected);
  }
  if (expected->empty()) co_return {};
  if (*expected != check_) {
    co_return wrong_secret(disk_knows ? "its disk" : "etcd");
  }
  is_confirmed_ = true;
  co_return {};
}

Task<Result<>> SecretCheck::finish(std::map<PoolNodeId, pb::SealedManifest> manifests) {
  if (!is_confirmed_) {
    const auto opens = [this](const auto& entry) {
      return open_manifest(secret_, owner_, entry.second).has_value();
    };
    if (!manifests.empty() && std::ranges::none_of(manifests, opens))
      co_return wrong_secret(node_name(manifests.begin()->first));
    const Result<Bytes> recorded = co_await ask_registry(/*claims=*/true);
    if (!recorded) co_return fail(recorded);
    if (*recorded != check_) co_return wrong_secret("etcd");
  }
  if (index_.secret_check().empty()) {
    pb::HostChange change;
    change.set_secret_check(check_);
    index_writer_.append(change);
  }
  scope_.spawn(refresh_loop());
  co_return {};
}

std::unexpected<Error> SecretCheck::wrong_secret(const std::string& witness) const {
  rare_path<"host: the secret is wrong">();
  return fail(
      Code::invalid,
      fmt::format("the secret is not the one that sealed this host's pages, according to {}; "
                  "restore the file that `secret` names. If that is gone for good, so are the "
                  "pages, and `tierswap host rm {} --force` retires this host",
                  witness, host_of(owner_)));
}

// Waits out an outage of etcd. A record that this build cannot read is an error.
Task<Result<Bytes>> SecretCheck::ask_registry(bool claims) {
  for (Retry retry(loop_, tuning::kSecretCheckRetry);; co_await retry.wait()) {
    Task<Result<Bytes>> call =
        claims ? registry_.claim_secret(owner_, check_) : registry_.secret_check(owner_);
    Result<Bytes> recorded = co_await std::move(call);
    if (!failed_with(recorded, Code::unreachable)) co_return recorded;
  }
}

Task<> SecretCheck::refresh_loop() {
  for (;;) {
    std::ignore = co_await registry_.claim_secret(owner_, check_);
    co_await loop_.sleep(tuning::kSecretCheckRefreshInterval);
  }
}

}  // namespace tierswap
