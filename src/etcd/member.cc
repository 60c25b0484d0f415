#include "etcd/member.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "daemon/files.h"
#include "daemon/process.h"
#include "etcd/catch_up.h"
#include "etcd/command_line.h"
#include "etcd/disk_copy.h"
#include "etcd/disk_files.h"
#include "etcd/disk_owner.h"
#include "etcd/founding.h"
#include "etcd/new_history.h"
#include "etcd/page_cache.h"
#include "etcd/pending_era.h"
#include "etcd/supervisor.h"
#include "etcd/tuning.h"
#include "etcd/wal_follower.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;
using State = CheckedDisk::State;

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

// After the loss of all other disks, the members have begun anew under the same ids. Those that
// do not answer now are asked before etcd hears them; see raft_gate.h.
Task<bool> is_of_former_history(std::span<EtcdPeer> peers, LogSummary log) {
  for (EtcdPeer& peer : peers) {
    if (!has_history(log) || !std::holds_alternative<RunningMember>(peer.state())) continue;
    const Result<DiskNotes> notes = co_await fetch_notes(peer, tuning::kEtcdFirstPeerTimeout);
    if (notes && is_of_later_history(notes->seal.term, log.current_term)) co_return true;
  }
  co_return false;
}

Task<Result<>> tell_running_of_restore(std::span<EtcdPeer> peers) {
  co_await EtcdPeer::ask_all(peers, tuning::kEtcdMaxPeerTimeout);
  for (EtcdPeer& peer : peers) {
    if (!std::holds_alternative<RunningMember>(peer.state())) continue;
    if (const Result<> told = co_await tell_of_restore(peer); !told)
      co_return fail(told.error().code,
                     fmt::format("etcd/{} runs, but {}", peer.id(), told.error().message));
  }
  co_return {};
}

// Brings the data folder into a state from which etcd may start.
class DiskPreparation {
 public:
  DiskPreparation(const EtcdMemberConfig& config, RollbackMarker& marker, LinuxLoop& loop,
                  std::span<EtcdPeer> peers)
      : config_(config), rollback_marker_(marker), loop_(loop), peers_(peers) {}

  Result<> run(EtcdOverride order) {
    if (disk_.is_usable()) {
      if (!counter_) return fail(Code::io, "cannot read the log in " + member_.string());
      if (Result<> own = check_owner(config_, disk_, follower_.owner()); !own) return own;
    }
    // A sole member has no other to copy from, and none that its old disk could mislead.
    const Result<> prepared =
        order != EtcdOverride::none || peers_.empty() ? start_unaided(order) : start_with_peers();
    if (!prepared) return prepared;
    // With a history on its disk, the member ignores that file.
    if (const Result<> removed = remove_durably(config_.first_start); !removed)
      spdlog::warn("{}; remove it by hand", removed.error().message);
    return {};
  }

 private:
  bool is_current() {
    return disk_.state == State::whole && marker_ && follower_.is_confirmed_by(*marker_);
  }

  // A reboot erases the marker, and a killed supervisor leaves one that lags. So a disk that is not
  // behind it may still be old.
  bool is_behind_marker() const {
    return marker_ &&
           !(counter_ && counter_->incarnation == marker_->incarnation && *counter_ >= *marker_);
  }

  // Only a power cut tears a write, and that erases the marker.
  bool may_be_torn() const { return disk_.may_be_torn && !marker_; }

  Result<> start_unaided(EtcdOverride order) {
    if (disk_.state == State::empty) {
      if (order != EtcdOverride::none)
        return fail(Code::invalid, "this member has no disk to trust; start it as usual");
      Result<> done = note_pending_era(config_.data,
                                       marker_ ? EraCause::emptied : cause_of_empty_disk(config_));
      if (done) done = write_first_log();
      return done ? found() : done;
    }
    if (!disk_.is_usable()) {
      return fail(
          Code::corrupt,
          fmt::format(
              "cannot start from {}, which is left as it is: {}; see ETCD_DOWN in the runbook",
              member_.string(), disk_.problem));
    }
    if (!has_history(disk_.log)) {
      if (Result<> used = use_up_first_start(); !used) return used;
    }
    if (disk_.state != State::whole)
      spdlog::warn("this member's disk may lack writes: {}", disk_.problem);
    if (order == EtcdOverride::alone) {
      const Result<> noted = note_pending_era(config_.data, EraCause::restore);
      return noted ? begin_new_history(config_) : noted;
    }
    if (is_current()) return accept_disk(member_, disk_);
    // The member that --trust-disk leaves out may have writes that no other has.
    const bool may_be_old = !peers_.empty() || disk_.state != State::whole || is_behind_marker() ||
                            (marker_ && is_final(*marker_));
    Result<> noted =
        note_pending_era(config_.data, may_be_old ? EraCause::restore : EraCause::cold_start);
    if (noted) noted = loop_.run(tell_running_of_restore(peers_));
    return noted ? accept_disk(member_, disk_) : noted;
  }

  Result<> start_with_peers() {
    const bool is_denied = is_current() && loop_.run(has_lost_its_id(peers_, follower_.owner()));
    if (is_current()) {
      if (Result<> accepted = accept_disk(member_, disk_); !accepted) return accepted;
      if (!is_denied && !loop_.run(is_of_former_history(peers_, disk_.log)))
        return has_history(disk_.log) ? Result<>() : use_up_first_start();
    }

    // The marker would not outlast a reboot.
    if (disk_.is_usable() && is_behind_marker()) {
      if (Result<> marked = mark_as_old(member_); !marked) return marked;
    }
    const WaitingMember self = describe_self();
    if (!self.is_founding) {
      spdlog::warn("{}; it catches up before it votes", doubt(is_denied));
    } else if (Result<> written = write_first_log(); !written) {
      return written;
    }
    const LogOwner own = disk_.is_usable() ? follower_.owner() : LogOwner{};
    const Result<CatchUpEnd> end =
        loop_.run(catch_up(loop_, config_, peers_, {self, own, is_denied, rollback_marker_}));
    if (!end) return fail(end);
    if (*end == CatchUpEnd::may_found) return found();
    confirm_new_disk();
    return {};
  }

  WaitingMember describe_self() const {
    const bool has_no_history =
        disk_.state == State::empty || (disk_.is_usable() && !has_history(disk_.reached));
    std::error_code ignored;
    const bool is_founding = has_no_history && !marker_ && fs::exists(config_.first_start, ignored);
    const bool is_intact = disk_.state == State::whole || may_be_torn();
    return {.log = disk_.is_usable() ? disk_.log
                                     : LogSummary{.current_term = disk_.reached.current_term},
            .lost_data = !is_intact || is_behind_marker() || is_founding,
            .reached = disk_.reached,
            .may_hide_entries = disk_.may_hide_entries,
            .has_restore_pending = is_restore(pending_era(config_.data)),
            .is_founding = is_founding};
  }

  std::string doubt(bool is_denied) {
    if (disk_.state == State::damaged || disk_.state == State::unreadable)
      return "this member's disk cannot be used: " + disk_.problem;
    if (may_be_torn())
      return "a power cut may have torn this member's last write: " + disk_.problem;
    if (disk_.state == State::incomplete)
      return "this member's disk is old or empty: " + disk_.problem;
    if (disk_.state == State::empty || is_behind_marker())
      return "this member's disk is old or empty";
    if (is_denied) return "another member does not list this one";
    if (is_current()) return "the others may have begun anew without this member";
    return "this member has rebooted or lost its supervisor, and cannot confirm that its disk is "
           "current";
  }

  Result<> write_first_log() {
    const Result<> written = first_log_.write();
    remove_sockets();
    return written;
  }

  // The file goes last. With neither it nor a marker, the member would wait for all the others.
  Result<> found() {
    if (Result<> installed = first_log_.install(); !installed) return installed;
    confirm_new_disk();
    return use_up_first_start();
  }

  Result<> use_up_first_start() const {
    const Result<> removed = remove_durably(config_.first_start);
    if (removed) return {};
    return fail(removed.error().code, removed.error().message +
                                          "; it may allow only one first start, so make its folder "
                                          "writable, or move it and set `first_start`");
  }

  void confirm_new_disk() {
    if (const std::optional<CommitCounter> end = WalFollower(member_).final_marker())
      rollback_marker_.write(*end);
  }

  const EtcdMemberConfig& config_;
  RollbackMarker& rollback_marker_;
  LinuxLoop& loop_;
  std::span<EtcdPeer> peers_;
  FirstLog first_log_{config_};
  const fs::path member_ = config_.data / kMemberFolder;
  // The rest is as this start has found it.
  const CheckedDisk disk_ = check_disk(member_);
  WalFollower follower_{member_};
  const std::optional<CommitCounter> counter_ = follower_.counter();
  const std::optional<CommitCounter> marker_ = rollback_marker_.read();
};

Result<> prepare_disk(const EtcdMemberConfig& config, EtcdOverride order) {
  const Result<LockedMarker> locked = lock_marker(config);
  if (!locked) return fail(locked);
  const fs::path member = config.data / kMemberFolder;
  if (Result<> read = refill_cache(member); !read) return read;
  if (is_of_older_release(member)) {
    return fail(Code::invalid, member.string() +
                                   " is an older release's, and is left as it is; run "
                                   "the version that wrote it, or make the cluster anew");
  }
  LinuxLoop loop;
  Result<std::vector<EtcdPeer>> peers = EtcdPeer::connect(loop, config);
  if (!peers) return fail(peers);
  return DiskPreparation(config, *locked->rollback_marker, loop, *peers).run(order);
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
  const Result<EtcdVersion> version = installed_etcd();
  if (!version) return fail(version);
  set_etcd_environment(config, *version);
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
