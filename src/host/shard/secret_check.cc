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
      check_(secret_check_value(options.secret)) {}

Task<Result<>> SecretCheck::run(StartWait& wait) {
  const bool disk_knows = !index_.secret_check().empty();
  Result<Bytes> expected = index_.secret_check();
  if (!disk_knows) {
    wait.set("etcd, to confirm that its disk is current and its secret is right");
    expected = co_await ask_registry();
    if (!expected) co_return fail(expected);
  }
  if (*expected != check_) {
    rare_path<"host: the secret is wrong">();
    co_return fail(
        Code::invalid,
        fmt::format("the secret is not the one that sealed this host's pages, according to {}; "
                    "restore the file that `secret` names. If that is gone for good, so are the "
                    "pages, and `tierswap host rm {} --force` retires this host",
                    disk_knows ? "its disk" : "etcd", host_of(owner_)));
  }
  if (!disk_knows) {
    pb::HostChange change;
    change.set_secret_check(check_);
    index_writer_.append(change);
  }
  scope_.spawn(refresh_loop());
  co_return {};
}

// Waits out an outage of etcd. A record that this build cannot read is an error.
Task<Result<Bytes>> SecretCheck::ask_registry() {
  for (Retry retry(loop_, tuning::kSecretCheckRetry);; co_await retry.wait()) {
    Result<Bytes> recorded = co_await registry_.claim_secret(owner_, check_);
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
