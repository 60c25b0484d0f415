// A reload may be refused only for a cause, and once it has ended the old daemon it must serve.
#include "base/rare_path.h"
#include "sim/faults/faults.h"
#include "sim/violation.h"

namespace tierswap::sim {

Task<> reload_host(Cluster& cluster) {
  Host& host = cluster.world.random().pick(cluster.hosts);
  co_await wait_until_mid_operation(cluster, host);
  if (!host.serving()) co_return;
  const bool with_wrong_secret = cluster.world.random().chance(0.3);
  spdlog::debug("fault: {} is reloaded{}", host.name(),
                with_wrong_secret ? " with the wrong secret" : "");
  const auto bad_reads = [&disk = host.computer().disk] {
    return disk.reads_missed + disk.reads_garbled + disk.misreads;
  };
  const uint64_t bad_reads_before = bad_reads();
  const Result<> reloaded = co_await host.reload(with_wrong_secret);
  if (reloaded) co_return rare_path<"sim: a reload succeeds">();
  spdlog::debug("the reload fails: {}", reloaded.error().message);
  // After a conflict with the trimming of the log, a real successor begins again.
  if (failed_with(reloaded, Code::unreachable) || failed_with(reloaded, Code::conflict)) co_return;
  rare_path<"sim: a reload is refused">();
  if (!with_wrong_secret && bad_reads() == bad_reads_before)
    violation("refused without cause: a reload of {}: {}", host.name(), reloaded.error().message);
}

// Both copies of a journal block go bad. If a reload comes between them, it must mend the first.
// If it comes afterwards, it must spare the old daemon until that has replaced its log.
Task<> reload_onto_a_damaged_journal(Cluster& cluster) {
  Random& random = cluster.world.random();
  Host& host = random.pick(cluster.hosts);
  if (std::exchange(host.has_bad_sector, true)) co_return;
  const auto spoil = [&](uint64_t offset) {
    spdlog::debug("fault: the block at {} of {} goes bad", block_of(offset), host.name());
    host.computer().disk.spoil(block_of(offset), kBlockSize, any_damage(random));
    cluster.note_bad_sector(host);
  };
  const auto [first, second] = random.pick(host.mirrored_offsets);
  const bool both_at_once = random.chance(0.5);
  spoil(first);
  if (both_at_once) spoil(second);

  for (const Time end = cluster.world.now() + (both_at_once ? 70s : 0s);;) {
    const Result<> reloaded = co_await host.reload();
    if (reloaded) break;
    if (cluster.world.now() >= end && !failed_with(reloaded, Code::conflict))
      violation("refused without cause: a reload of {}: {}", host.name(), reloaded.error().message);
    co_await cluster.world.loop.sleep(5s);
  }
  co_await wait_until(cluster, [&] { return host.serving(); }, 10s);
  if (!both_at_once) spoil(second);
  host.kill();
  host.start();
}

}  // namespace tierswap::sim
