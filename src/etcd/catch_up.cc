#include "etcd/catch_up.h"

#include <spdlog/spdlog.h>

#include "etcd/command_line.h"
#include "etcd/disk_copy.h"
#include "etcd/founding.h"
#include "etcd/lost_writes.h"
#include "etcd/pending_era.h"
#include "etcd/second_opinion.h"
#include "etcd/tuning.h"
#include "io/linux/certificate.h"

namespace tierswap {
namespace {

const RunningMember* running_voter(const EtcdPeer& peer) {
  const auto* running = std::get_if<RunningMember>(&peer.state());
  return running && running->is_voter ? running : nullptr;
}

bool is_revoked(const TlsFiles& files) {
  const Result<Certificate> own = Certificate::read(files.certificate);
  return own && read_revocations(files.ca).value_or(Revocations()).contains(own->serial());
}

// The membership is smaller than the config says only after an operator's --alone, or a revocation.
bool most_are_running(std::span<const EtcdPeer> peers) {
  size_t running = 0;
  size_t voters = 0;
  for (const EtcdPeer& peer : peers) {
    if (const RunningMember* member = running_voter(peer)) {
      ++running;
      voters = std::max(voters, member->voters.size());
    }
  }
  return running > voters / 2;
}

// A member that is not listed has acknowledged nothing since it was removed.
bool may_be_voter(std::span<const EtcdPeer> peers, uint32_t id) {
  return std::ranges::none_of(peers, running_voter) ||
         std::ranges::any_of(peers, [id](const EtcdPeer& peer) {
           return running_voter(peer) && running_voter(peer)->voters.contains(peer_url(id));
         });
}

class CatchUp {
 public:
  CatchUp(const EtcdMemberConfig& config, std::span<EtcdPeer> peers, const DoubtfulDisk& disk)
      : config_(config),
        peers_(peers),
        self_(disk.answer),
        own_(disk.owner),
        is_current_(disk.is_current),
        marker_(disk.marker) {}

  // Empty if the member must try again.
  Task<std::optional<CatchUpEnd>> attempt(Duration timeout) {
    co_await EtcdPeer::ask_all(peers_, timeout);
    if (self_.is_founding) {
      const Founders::Verdict verdict = co_await founders_.count(peers_, timeout);
      if (verdict == Founders::Verdict::found &&
          note(founders_.has_seen_history() ? EraCause::emptied : cause_of_empty_disk(config_))) {
        co_return CatchUpEnd::may_found;
      }
      if (verdict != Founders::Verdict::catch_up) {
        say_once("waiting until most members are making their first start", spdlog::level::info);
        co_return std::nullopt;
      }
    }
    if (co_await get_current_disk(timeout)) co_return CatchUpEnd::caught_up;
    co_return std::nullopt;
  }

 private:
  Task<bool> get_current_disk(Duration timeout) {
    if (is_current_ && !co_await EtcdPeer::any_denies(peers_, own_, timeout)) {
      spdlog::info("no member denies this one's id any longer");
      // Another member may have gone by this one's log meanwhile.
      co_return note(EraCause::cold_start);
    }
    if (most_are_running(peers_)) co_return co_await follow_quorum(timeout);
    co_return has_heard_enough() && co_await take_newest_log();
  }

  Task<bool> follow_quorum(Duration timeout) {
    for (EtcdPeer& peer : peers_) {
      if (!running_voter(peer)) continue;
      const Result<LogEnd> barrier = co_await peer.commit_barrier(timeout);
      if (!barrier) {
        report(peer, fail(barrier));
      } else if (co_await copy_from(peer, DiskCopy::Database::from_etcd, *barrier, 0)) {
        co_return true;
      }
    }
    co_return false;
  }

  bool has_heard_enough() {
    bool heard_all = true;
    size_t voters = may_be_voter(peers_, config_.id) ? 1 : 0;
    size_t lost_data = self_.lost_data ? voters : 0;
    for (const EtcdPeer& peer : peers_) {
      if (may_be_voter(peers_, peer.id())) {
        const auto* waiting = std::get_if<WaitingMember>(&peer.state());
        ++voters;
        lost_data += waiting && waiting->lost_data ? 1 : 0;
      }
      if (std::holds_alternative<AbsentMember>(peer.state())) {
        say_once(fmt::format(
            "waiting to hear from etcd/{}, which may have writes that this disk has not",
            peer.id()));
        heard_all = false;
      }
    }
    if (lost_data <= voters / 2) return heard_all;
    say_once("most members have old or empty disks; see ETCD_DOWN in the runbook");
    return false;
  }

  Task<bool> take_newest_log() {
    LogSummary newest = self_.log;
    EtcdPeer* source = nullptr;  // A running member whose log is the newest.
    std::vector<WaitingMember> answers{self_};
    for (EtcdPeer& peer : peers_) {
      const Result<WaitingMember> answer = co_await answer_of(peer);
      if (!answer) co_return report(peer, fail(answer));
      const LogSummary& log = answers.emplace_back(*answer).log;
      if (log.end > newest.end) source = nullptr;
      if (log.end >= newest.end && running_voter(peer)) source = &peer;
      newest = {std::max(newest.end, log.end), std::max(newest.current_term, log.current_term)};
    }
    if (may_have_lost_writes(answers) && !co_await note_restore()) co_return false;
    const uint64_t new_term = newest.current_term + 1;
    if (self_.log.end == newest.end && own_.member != 0) co_return keep_own_log(new_term);
    co_return source&& co_await copy_from(*source, DiskCopy::Database::from_file, newest.end,
                                          new_term);
  }

  // What a running member would say if it were waiting.
  static Task<Result<WaitingMember>> answer_of(EtcdPeer& peer) {
    if (const auto* waiting = std::get_if<WaitingMember>(&peer.state())) co_return *waiting;
    if (!running_voter(peer)) co_return WaitingMember{};
    const Result<DiskNotes> notes = co_await fetch_notes(peer, tuning::kEtcdMaxPeerTimeout);
    if (!notes) co_return fail(notes);
    const Result<LogSummary> log = co_await fetch_log_summary(peer);
    if (!log) co_return fail(log);
    co_return WaitingMember{
        .log = *log, .reached = *log, .has_restore_pending = is_restore(notes->pending_era)};
  }

  // A member that has started since it answered may have helped to commit more, so the answers
  // count only if they still stand. A running member must know before it gets a quorum.
  Task<bool> note_restore() {
    std::vector<MemberState> before;
    for (const EtcdPeer& peer : peers_) before.push_back(peer.state());
    co_await EtcdPeer::ask_all(peers_, tuning::kEtcdMaxPeerTimeout);
    if (!std::ranges::equal(before, peers_, {}, {}, &EtcdPeer::state) || !note(EraCause::restore))
      co_return false;
    say_once("the members' disks show that etcd may have lost writes");
    for (EtcdPeer& peer : peers_) {
      if (!running_voter(peer)) continue;
      if (const Result<> told = co_await tell_of_restore(peer); !told) co_return report(peer, told);
    }
    co_return true;
  }

  bool note(EraCause cause) {
    const Result<> noted = note_pending_era(config_.data, cause);
    if (!noted) say_once(noted.error().message);
    return noted.has_value();
  }

  bool keep_own_log(uint64_t new_term) {
    DiskCopy copy(config_.data);
    Result<> kept = copy.link_own(self_.log.end);
    if (kept) kept = install(copy, own_.member, new_term);
    if (kept) spdlog::info("every member has answered, and none has a newer log than this one");
    if (!kept) say_once(kept.error().message);
    return kept.has_value();
  }

  Task<bool> copy_from(EtcdPeer& source, DiskCopy::Database database, LogEnd wanted,
                       uint64_t min_term) {
    DiskCopy copy(config_.data);
    Result<> done = co_await copy.fetch(source, database, wanted);
    if (done && database == DiskCopy::Database::from_etcd)
      done = co_await check_with_others(copy.seal());
    if (!done) co_return report(source, done);
    // The source may have been replaying its log when it was first asked, and have named an id that
    // was removed later on.
    co_await EtcdPeer::ask_all({&source, 1}, tuning::kEtcdMaxPeerTimeout);
    if (!running_voter(source))
      co_return report(source, fail(Code::unreachable, "it has stopped answering"));
    // Only after an operator's --alone or a revocation is this member missing from the list. It is
    // added as late as can be, since the larger membership may have no quorum without it.
    Result<uint64_t> id = running_voter(source)->askers_id;
    if (*id == 0 && is_revoked(config_.tls))
      co_return report(source,
                       fail(Code::invalid, "this member's key was revoked; copy the new one"));
    if (*id == 0) id = co_await source.add_asker();
    co_return report(source, id ? install(copy, *id, min_term) : fail(id));
  }

  // Only a member that goes on without a quorum needs a `min_term`. Every member that had some
  // write may then have rebooted on an older disk. That is noted no sooner than here, since the
  // note of an attempt that fails would begin a needless era later.
  Result<> install(DiskCopy& copy, uint64_t member_id, uint64_t min_term) {
    if (min_term != 0 || copy.has_era_pending()) {
      if (Result<> noted = note_pending_era(config_.data, EraCause::cold_start); !noted)
        return noted;
    }
    // After a kill, the former disk's marker would make the new one look old.
    marker_.erase();
    return copy.install(member_id, min_term);
  }

  Task<Result<>> check_with_others(DatabaseSeal seal) {
    auto opinions = co_await poll_digests(peers_, seal, tuning::kEtcdFirstPeerTimeout);
    const size_t agreeing = opinions[seal.digest];
    for (const auto [digest, members] : opinions) {
      if (digest != seal.digest && members >= agreeing)
        co_return fail(Code::corrupt, "its database differs from another member's");
    }
    co_return {};
  }

  bool report(const EtcdPeer& source, const Result<>& outcome) {
    if (outcome) {
      spdlog::info("caught up from etcd/{}", source.id());
    } else {
      say_once(fmt::format("cannot catch up from etcd/{} yet: {}", source.id(),
                           outcome.error().message));
    }
    return outcome.has_value();
  }

  void say_once(const std::string& message, spdlog::level::level_enum level = spdlog::level::warn) {
    if (said_.insert(message).second) spdlog::log(level, "{}", message);
  }

  const EtcdMemberConfig& config_;
  std::span<EtcdPeer> peers_;
  WaitingMember self_;
  LogOwner own_;
  bool is_current_;
  RollbackMarker& marker_;
  Founders founders_;
  std::set<std::string> said_;
};

}  // namespace

Task<Result<CatchUpEnd>> catch_up(LinuxLoop& loop, const EtcdMemberConfig& config,
                                  std::span<EtcdPeer> peers, DoubtfulDisk disk) {
  const auto announcement = announce(loop, config, disk.answer);
  if (!announcement) co_return fail(announcement);
  CatchUp catching_up(config, peers, disk);
  Duration timeout = tuning::kEtcdFirstPeerTimeout;
  for (Retry retry(loop, tuning::kEtcdCatchUpRetry);; co_await retry.wait()) {
    const Time began = loop.now();
    if (const auto end = co_await catching_up.attempt(timeout)) co_return *end;
    if (loop.now() - began >= timeout) timeout = std::min(2 * timeout, tuning::kEtcdMaxPeerTimeout);
  }
}

}  // namespace tierswap
