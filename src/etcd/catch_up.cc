#include "etcd/catch_up.h"

#include <spdlog/spdlog.h>

#include "etcd/disk_copy.h"
#include "etcd/pending_era.h"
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
      voters = std::max(voters, member->voters);
    }
  }
  return running > voters / 2;
}

class CatchUp {
 public:
  CatchUp(const EtcdMemberConfig& config, std::span<EtcdPeer> peers, WaitingMember self,
          LogOwner own, bool is_current)
      : config_(config), peers_(peers), self_(self), own_(own), is_current_(is_current) {}

  // Returns whether the member has caught up.
  Task<bool> attempt(Duration timeout) {
    co_await EtcdPeer::ask_all(peers_, timeout);
    if (is_current_ && !co_await EtcdPeer::any_denies(peers_, own_, timeout)) {
      spdlog::info("no member denies this one's id any longer");
      co_return note_cold_start();  // Another member may have gone by this one's log meanwhile.
    }
    if (most_are_running(peers_)) co_return co_await follow_quorum(timeout);
    co_return has_heard_enough() && co_await take_newest_log();
  }

 private:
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
    size_t lost_data = self_.lost_data ? 1 : 0;
    for (const EtcdPeer& peer : peers_) {
      if (const auto* waiting = std::get_if<WaitingMember>(&peer.state()))
        lost_data += waiting->lost_data ? 1 : 0;
      if (std::holds_alternative<AbsentMember>(peer.state())) {
        warn_once(fmt::format(
            "waiting to hear from etcd/{}, which may have writes that this disk has not",
            peer.id()));
        heard_all = false;
      }
    }
    if (lost_data <= config_.peers.size() / 2) return heard_all;
    warn_once("most members have old or empty disks; see ETCD_DOWN in the runbook");
    return false;
  }

  Task<bool> take_newest_log() {
    LogSummary newest = self_.log;
    EtcdPeer* source = nullptr;  // A running member whose log is the newest.
    for (EtcdPeer& peer : peers_) {
      Result<LogSummary> log;
      if (const auto* waiting = std::get_if<WaitingMember>(&peer.state())) log = waiting->log;
      if (running_voter(peer)) log = co_await fetch_log_summary(peer);
      if (!log) co_return report(peer, fail(log));
      if (log->end > newest.end) source = nullptr;
      if (log->end >= newest.end && running_voter(peer)) source = &peer;
      newest = {std::max(newest.end, log->end), std::max(newest.current_term, log->current_term)};
    }
    // Every member that had some write may have rebooted on an older disk.
    if (!note_cold_start()) co_return false;
    const uint64_t new_term = newest.current_term + 1;
    if (self_.log.end == newest.end && own_.member != 0) co_return keep_own_log(new_term);
    co_return source&& co_await copy_from(*source, DiskCopy::Database::from_file, newest.end,
                                          new_term);
  }

  bool note_cold_start() {
    const Result<> noted = note_pending_era(config_.data, EraCause::cold_start);
    if (!noted) warn_once(noted.error().message);
    return noted.has_value();
  }

  bool keep_own_log(uint64_t new_term) {
    DiskCopy copy(config_.data);
    Result<> kept = copy.link_own(self_.log.end);
    if (kept) kept = copy.install(own_.member, new_term);
    if (kept) spdlog::info("every member has answered, and none has a newer log than this one");
    if (!kept) warn_once(kept.error().message);
    return kept.has_value();
  }

  Task<bool> copy_from(EtcdPeer& source, DiskCopy::Database database, LogEnd wanted,
                       uint64_t min_term) {
    DiskCopy copy(config_.data);
    Result<> done = co_await copy.fetch(source, database, wanted);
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
    co_return report(source, id ? copy.install(*id, min_term) : fail(id));
  }

  bool report(const EtcdPeer& source, const Result<>& outcome) {
    if (outcome) {
      spdlog::info("caught up from etcd/{}", source.id());
    } else {
      warn_once(fmt::format("cannot catch up from etcd/{} yet: {}", source.id(),
                            outcome.error().message));
    }
    return outcome.has_value();
  }

  void warn_once(const std::string& message) {
    if (warnings_.insert(message).second) spdlog::warn("{}", message);
  }

  const EtcdMemberConfig& config_;
  std::span<EtcdPeer> peers_;
  WaitingMember self_;
  LogOwner own_;
  bool is_current_;
  std::set<std::string> warnings_;
};

}  // namespace

Task<Result<>> catch_up(LinuxLoop& loop, const EtcdMemberConfig& config, std::span<EtcdPeer> peers,
                        WaitingMember self, LogOwner own, bool is_current) {
  const auto announcement = announce(loop, config, self);
  if (!announcement) co_return fail(announcement);
  CatchUp catching_up(config, peers, self, own, is_current);
  Duration timeout = tuning::kEtcdFirstPeerTimeout;
  for (Retry retry(loop, tuning::kEtcdCatchUpRetry);; co_await retry.wait()) {
    const Time began = loop.now();
    if (co_await catching_up.attempt(timeout)) co_return {};
    if (loop.now() - began >= timeout) timeout = std::min(2 * timeout, tuning::kEtcdMaxPeerTimeout);
  }
}

}  // namespace tierswap
