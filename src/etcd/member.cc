#include "etcd/member.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "daemon/files.h"
#include "daemon/process.h"
#include "etcd/command_line.h"
#include "etcd/membership.h"
#include "etcd/quorum_bootstrap.h"
#include "etcd/supervisor.h"
#include "etcd/tuning.h"
#include "etcd/wal_follower.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

// A rollback marker with this value matches no disk, so the next start rejoins too.
constexpr CommitCounter kMatchesNoDisk{};

// The log is deleted before the membership is, so that no crash leaves a disk that belongs to a
// member which has just been removed.
Task<EtcdStart> rejoin(const EtcdMemberConfig& config, EtcdMembership& membership,
                       RollbackMarker& marker) {
  marker.write(kMatchesNoDisk);
  std::error_code ignored;
  fs::remove_all(config.data / "member", ignored);
  co_await membership.remove_self();
  co_return EtcdStart{.peers = co_await membership.add_self_as_learner(), .joins = true};
}

// Rejoining is safe whatever the disk holds, but it needs a quorum of the other members. If most of
// them have rebooted too there is none, and the quorum bootstrap decides who starts from its disk.
Task<EtcdStart> rejoin_or_bootstrap(Loop& loop, const EtcdMemberConfig& config,
                                    EtcdMembership& membership, QuorumBootstrap& bootstrap,
                                    RollbackMarker& marker) {
  Retry retry(loop, tuning::kEtcdBootstrapRetry);
  while (!co_await membership.others_have_quorum()) {
    if (co_await bootstrap.may_start()) {
      spdlog::info("every member has answered, and it is safe to start from this disk");
      co_return EtcdStart{.peers = config.peers};
    }
    co_await retry.wait();
  }
  bootstrap.withdraw();
  co_return co_await rejoin(config, membership, marker);
}

// Decides whether etcd starts from the disk as it is, or without it, as a learner.
Result<EtcdStart> choose_start(const EtcdMemberConfig& config, EtcdOverride order) {
  const Result<LockedMarker> locked = lock_marker(config);
  if (!locked) return fail(locked);
  WalFollower log(config.data);
  const std::optional<CommitCounter> disk = log.counter();
  const std::optional<CommitCounter> marker = locked->rollback_marker->read();

  const EtcdStart from_disk{.peers = config.peers};
  if (order == EtcdOverride::alone)
    return EtcdStart{.peers = {config.peers[config.id]}, .alone = true};
  if (order == EtcdOverride::trust_disk) {
    if (disk) return from_disk;
    return fail(Code::invalid, "this member has no disk to trust; start it without --trust-disk");
  }
  // A sole member has no other to copy from, and none that its old disk could mislead.
  if (config.peers.size() == 1) return from_disk;
  if (std::error_code ignored; !marker && fs::exists(config.first_start, ignored)) return from_disk;

  LinuxLoop loop;
  Result<EtcdMembership> membership = EtcdMembership::connect(loop, config);
  if (!membership) return fail(membership);
  // A matching marker is not enough: an earlier --trust-disk may have started from a disk whose
  // member had been removed long before.
  const bool is_current =
      disk && marker && disk->incarnation == marker->incarnation && *disk >= *marker;
  if (is_current && (log.member_id() == 0 || !loop.run(membership->was_removed(log.member_id()))))
    return from_disk;
  if (marker) locked->rollback_marker->write(kMatchesNoDisk);

  // A reboot erases the marker, so the disk may be current or old.
  const bool rebooted = disk && !marker;
  spdlog::warn("{}; it rejoins as a learner once the others have a quorum",
               rebooted ? "this member has rebooted, and cannot confirm that its disk is current"
                        : "this member's disk is old or empty");
  auto bootstrap =
      QuorumBootstrap::join(loop, config, rebooted ? std::optional(log.end()) : std::nullopt);
  if (!bootstrap) return fail(bootstrap);
  return loop.run(
      rejoin_or_bootstrap(loop, config, *membership, *bootstrap, *locked->rollback_marker));
}

}  // namespace

Result<> run_etcd_member(const EtcdMemberConfig& config, EtcdOverride order) {
  const Result<Fd> lock = take_lock(node_lock(config.runtime));
  if (!lock) return fail(lock);
  ::fcntl(lock->get(), F_SETFD, 0);  // Clears close-on-exec, so that etcd keeps the lock.
  raise_file_limit();
  if (::chdir(config.runtime.c_str()) != 0)
    return fail_errno("cannot enter " + config.runtime.string());
  ::unlink(kEtcdSocket);  // etcd will not replace the socket that its last run left.
  if (Result<> made = make_private_folder(config.data); !made) return made;
  const Result<EtcdStart> start = choose_start(config, order);
  if (!start) return fail(start);
  const Result<Fd> pipe = start_supervisor(config);
  if (!pipe) return fail(pipe);
  return exec_program(etcd_command(config, *start));
}

}  // namespace tierswap
