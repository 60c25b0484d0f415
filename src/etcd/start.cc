#include "etcd/start.h"

#include <spdlog/spdlog.h>

#include "etcd/membership.h"
#include "etcd/quorum_bootstrap.h"
#include "etcd/supervisor.h"
#include "etcd/wal_follower.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

constexpr Duration kAskEvery = 250ms;
constexpr CommitCounter kVouchesForNothing{};

// The disk goes before the seat, so that no crash leaves a disk whose seat has just been given up.
Task<EtcdStart> rejoin(const EtcdMemberConfig& config, EtcdMembership& seat,
                       RollbackMarker& rollback_marker) {
  rollback_marker.write(kVouchesForNothing);
  std::error_code ignored;
  fs::remove_all(config.data / "member", ignored);
  co_await seat.give_up();
  co_return EtcdStart{.peers = co_await seat.take_as_learner(), .joins = true};
}

// Rejoining is safe whatever the disk holds, but if most have rebooted there is nothing to rejoin.
Task<EtcdStart> await_turn(Loop& loop, const EtcdMemberConfig& config, EtcdMembership& seat,
                           QuorumBootstrap& bootstrap, RollbackMarker& rollback_marker) {
  for (; !co_await seat.others_decide(); co_await loop.sleep(kAskEvery)) {
    if (!co_await bootstrap.may_start()) continue;
    spdlog::info("every member has answered, and it is safe to start from this disk");
    co_return EtcdStart{.peers = config.peers};
  }
  bootstrap.withdraw();
  co_return co_await rejoin(config, seat, rollback_marker);
}

}  // namespace

Result<EtcdStart> choose_start(const EtcdMemberConfig& config, EtcdOverride order) {
  const Result<LockedMarker> locked = lock_marker(config);
  if (!locked) return fail(locked);
  WalFollower log(config.data);
  const std::optional<CommitCounter> disk = log.counter();
  const std::optional<CommitCounter> noted = locked->rollback_marker->read();

  const EtcdStart as_it_is{.peers = config.peers};
  if (order == EtcdOverride::alone)
    return EtcdStart{.peers = {config.peers[config.id]}, .alone = true};
  if (order == EtcdOverride::trust_disk) {
    if (disk) return as_it_is;
    return fail(Code::invalid, "this member has no disk to trust; start it without --trust-disk");
  }
  if (config.peers.size() == 1) return as_it_is;  // There is nobody to learn from, or to mislead.
  if (std::error_code ignored; !noted && fs::exists(config.first_start, ignored)) return as_it_is;

  LinuxLoop loop;
  Result<EtcdMembership> seat = EtcdMembership::find(loop, config);
  if (!seat) return fail(seat);
  // A note may be of a disk that was taken on trust, whose seat had been given up long before.
  const bool as_noted = disk && noted && disk->incarnation == noted->incarnation && *disk >= *noted;
  if (as_noted && (log.member_id() == 0 || !loop.run(seat->is_gone(log.member_id()))))
    return as_it_is;
  if (noted) locked->rollback_marker->write(kVouchesForNothing);

  // After a reboot nothing speaks for or against the disk.
  const bool in_doubt = disk && !noted;
  spdlog::warn("{}; it rejoins as a learner once the others have a quorum",
               in_doubt ? "this member has rebooted, and cannot vouch for its disk"
                        : "this member's disk is old or empty");
  auto bootstrap =
      QuorumBootstrap::join(loop, config, in_doubt ? std::optional(log.end()) : std::nullopt);
  if (!bootstrap) return fail(bootstrap);
  return loop.run(await_turn(loop, config, *seat, *bootstrap, *locked->rollback_marker));
}

}  // namespace tierswap
