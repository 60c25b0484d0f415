#include "etcd/member.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "daemon/files.h"
#include "daemon/process.h"
#include "etcd/catch_up.h"
#include "etcd/command_line.h"
#include "etcd/new_history.h"
#include "etcd/pending_era.h"
#include "etcd/supervisor.h"
#include "etcd/tuning.h"
#include "etcd/wal_follower.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

// After an operator's --alone the other members have new ids, and their earlier disks are void.
// So is one that was copied under an id from an etcd that was still replaying its log, and
// that of a member whose key was revoked, which is not listed at all.
Task<bool> has_lost_its_id(std::span<EtcdPeer> peers, LogOwner owner) {
  co_await EtcdPeer::ask_all(peers, tuning::kEtcdFirstPeerTimeout);
  co_return co_await EtcdPeer::any_denies(peers, owner, tuning::kEtcdFirstPeerTimeout);
}

// etcd will not replace the sockets that its last run left.
void remove_sockets() {
  for (const char* socket : {kEtcdSocket, kEtcdPeerSocket, kEtcdMetricsSocket}) ::unlink(socket);
}

Result<bool> has_cluster_begun(const EtcdMemberConfig& config) {
  LinuxLoop loop;
  Result<std::vector<EtcdPeer>> peers = EtcdPeer::connect(loop, config);
  if (!peers) return fail(peers);
  loop.run(EtcdPeer::ask_all(*peers, tuning::kEtcdFirstPeerTimeout));
  return std::ranges::any_of(*peers, [](const EtcdPeer& peer) {
    const auto* running = std::get_if<RunningMember>(&peer.state());
    return running && running->has_had_quorum;
  });
}

EraCause cause_of_empty_disk(const EtcdMemberConfig& config) {
  std::ifstream file(config.first_start);
  std::string text;
  std::getline(file, text);
  return text == kNewClusterText ? EraCause::new_cluster : EraCause::emptied;
}

Result<> write_first_history(const EtcdMemberConfig& config) {
  const Result<> begun = begin_first_history(config);
  remove_sockets();
  return begun;
}

// This is the cluster's very first start, or follows the loss of every disk.
Result<> prepare_first_start(const EtcdMemberConfig& config, bool has_disk) {
  // With an era pending, the disk is from an attempt that was cut short.
  const EraCause cause =
      has_disk && !pending_era(config.data) ? EraCause::restore : cause_of_empty_disk(config);
  if (Result<> noted = note_pending_era(config.data, cause); !noted) return noted;
  // A majority then has the new term already. And only an etcd without a log asks the others
  // whether it has run before, in which case it refuses to start.
  const Result<bool> has_begun = has_cluster_begun(config);
  if (!has_begun) return fail(has_begun);
  return *has_begun ? Result<>() : write_first_history(config);
}

// Returns when etcd may start from what is in the data folder.
Result<> prepare_disk(const EtcdMemberConfig& config, EtcdOverride order) {
  const Result<LockedMarker> locked = lock_marker(config);
  if (!locked) return fail(locked);
  const fs::path member = config.data / kMemberFolder;
  if (is_of_older_release(member)) {
    return fail(Code::invalid, member.string() +
                                   " is an older release's, and is left as it is; run "
                                   "the version that wrote it, or make the cluster anew");
  }
  WalFollower follower(member);
  const std::optional<CommitCounter> disk = follower.counter();
  const std::optional<CommitCounter> marker = locked->rollback_marker->read();
  const bool has_reached_marker =
      disk && marker && disk->incarnation == marker->incarnation && *disk >= *marker;
  const bool is_current = marker && follower.is_confirmed_by(*marker);

  if (order != EtcdOverride::none && !disk)
    return fail(Code::invalid, "this member has no disk to trust; start it as usual");
  if (order == EtcdOverride::alone) {
    const Result<> noted = note_pending_era(config.data, EraCause::restore);
    return noted ? begin_new_history(config) : noted;
  }
  // A sole member has no other to copy from, and none that its old disk could mislead.
  if (order == EtcdOverride::trust_disk || config.peers.size() == 1) {
    if (is_current) return {};
    if (!disk) {
      const Result<> noted = note_pending_era(config.data, cause_of_empty_disk(config));
      return noted ? write_first_history(config) : noted;
    }
    const bool is_old = marker && (is_final(*marker) || !has_reached_marker);
    return note_pending_era(config.data, is_old ? EraCause::restore : EraCause::cold_start);
  }
  if (std::error_code ignored; !marker && fs::exists(config.first_start, ignored))
    return prepare_first_start(config, disk.has_value());

  LinuxLoop loop;
  Result<std::vector<EtcdPeer>> peers = EtcdPeer::connect(loop, config);
  if (!peers) return fail(peers);
  if (is_current && !loop.run(has_lost_its_id(*peers, follower.owner()))) return {};

  // A reboot erases the marker, and a killed supervisor leaves one that lags. The disk may then be
  // current or old.
  const Result<LogSummary> log = summarize_log(member);
  const WaitingMember self{.log = log.value_or(LogSummary{}),
                           .lost_data = !log || (marker && !has_reached_marker)};
  spdlog::warn("{}; it catches up before it votes",
               self.lost_data ? "this member's disk is old or empty"
               : is_current   ? "another member does not list this one"
                              : "this member has rebooted or lost its supervisor, and cannot "
                                "confirm that its disk is current");
  const Result<> caught_up = loop.run(
      catch_up(loop, config, *peers, self, log ? follower.owner() : LogOwner{}, is_current && log));
  if (!caught_up) return caught_up;
  if (const std::optional<CommitCounter> end = WalFollower(member).final_marker())
    locked->rollback_marker->write(*end);
  return {};
}

}  // namespace

Result<> run_etcd_member(const EtcdMemberConfig& config, EtcdOverride order) {
  const Result<Fd> lock = take_lock(node_lock(config.runtime));
  if (!lock) return fail(lock);
  ::fcntl(lock->get(), F_SETFD, 0);  // Clears close-on-exec, so that etcd keeps the lock.
  raise_file_limit();
  raise_priority(tuning::kEtcdMemberNice);  // The supervisor and etcd inherit it.
  if (::chdir(config.runtime.c_str()) != 0)
    return fail_errno("cannot enter " + config.runtime.string());
  remove_sockets();
  set_etcd_environment(config);
  if (Result<> known = check_etcd_version(); !known) return known;
  if (Result<> made = make_private_folder(config.data); !made) return made;
  if (Result<> prepared = prepare_disk(config, order); !prepared) return prepared;
  const Result<SupervisorPipes> pipes = start_supervisor(config);
  if (!pipes) return fail(pipes);
  const Fd own_log(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, 0));
  ::dup2(pipes->log.get(), STDERR_FILENO);
  Result<> failed = exec_program(etcd_command(config, order == EtcdOverride::alone));
  ::dup2(own_log.get(), STDERR_FILENO);
  return failed;
}

}  // namespace tierswap
