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
constexpr DiskMark kVouchesForNothing{};

// The disk goes before the seat, so that no crash leaves a disk whose seat has just been given up.
Task<EtcdStart> rejoin(const EtcdMemberConfig& config, EtcdSeat& seat, Witness& witness) {
  witness.write(kVouchesForNothing);
  std::error_code ignored;
  fs::remove_all(config.data / "member", ignored);
  co_await seat.give_up();
  co_return EtcdStart{.peers = co_await seat.take_as_learner(), .joins = true};
}

// Rejoining is safe whatever the disk holds, but if most have rebooted there is nothing to rejoin.
Task<EtcdStart> await_turn(Loop& loop, const EtcdMemberConfig& config, EtcdSeat& seat,
                           EtcdRollCall& roll_call, Witness& witness) {
  for (; !co_await seat.others_decide(); co_await loop.sleep(kAskEvery)) {
    if (!co_await roll_call.may_start()) continue;
    spdlog::info("every member has answered, and it is safe to start from this disk");
    co_return EtcdStart{.peers = config.peers};
  }
  roll_call.withdraw();
  co_return co_await rejoin(config, seat, witness);
}

}  // namespace

Result<EtcdStart> choose_start(const EtcdMemberConfig& config, EtcdOverride order) {
  const Result<LockedWitness> locked = lock_witness(config);
  if (!locked) return fail(locked);
  EtcdLog log(config.data);
  const std::optional<DiskMark> disk = log.mark();
  const std::optional<DiskMark> noted = locked->witness->read();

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
  Result<EtcdSeat> seat = EtcdSeat::find(loop, config);
  if (!seat) return fail(seat);
  // A note may be of a disk that was taken on trust, whose seat had been given up long before.
  const bool as_noted = disk && noted && disk->incarnation == noted->incarnation && *disk >= *noted;
  if (as_noted && (log.member_id() == 0 || !loop.run(seat->is_gone(log.member_id()))))
    return as_it_is;
  if (noted) locked->witness->write(kVouchesForNothing);

  // After a reboot nothing speaks for or against the disk.
  const bool in_doubt = disk && !noted;
  spdlog::warn("{}; it rejoins as a learner once the others have a quorum",
               in_doubt ? "this member has rebooted, and cannot vouch for its disk"
                        : "this member's disk is old or empty");
  auto roll_call =
      EtcdRollCall::join(loop, config, in_doubt ? std::optional(log.end()) : std::nullopt);
  if (!roll_call) return fail(roll_call);
  return loop.run(await_turn(loop, config, *seat, *roll_call, *locked->witness));
}

}  // namespace tierswap
