#include "etcd/raft_gate.h"

#include <spdlog/spdlog.h>

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <future>

#include "etcd/await_task.h"
#include "etcd/disk_copy.h"
#include "etcd/new_history.h"
#include "etcd/tuning.h"

namespace tierswap {
namespace {

namespace asio = boost::asio;

asio::awaitable<void> wait_until(std::function<bool()> is_done) {
  asio::steady_timer pause(co_await asio::this_coro::executor);
  while (!is_done()) {
    pause.expires_after(tuning::kEtcdGatePollInterval);
    co_await pause.async_wait(asio::use_awaitable);
  }
}

}  // namespace

Result<RaftGate> RaftGate::open(LinuxLoop& loop, const EtcdMemberConfig& config) {
  Result<EtcdPeer> self = EtcdPeer::connect(loop, config, config.id);
  if (!self) return fail(self);
  Result<std::vector<EtcdPeer>> peers = EtcdPeer::connect(loop, config);
  if (!peers) return fail(peers);
  return RaftGate(loop, config.data / kMemberFolder, std::move(*self), std::move(*peers));
}

asio::awaitable<bool> RaftGate::may_listen_to(std::string member) {
  const auto peer = std::ranges::find(
      peers_, member, [](const EtcdPeer& other) { return fmt::format("etcd/{}", other.id()); });
  if (peer == peers_.end()) co_return false;
  Scope asking;
  co_return co_await await_task(asking, shares_history(*peer));
}

Task<bool> RaftGate::shares_history(EtcdPeer& peer) {
  const Result<DiskNotes> notes = co_await fetch_notes(peer, tuning::kEtcdPeerSilence);
  if (!notes) co_return false;
  if (!is_of_later_history(notes->seal.term, known_term_)) co_return true;
  const Result<LogSurvey> own = survey_log(member_);
  if (!own) co_return false;
  known_term_ = own->reached.current_term;
  if (!has_history(own->reached) || !is_of_later_history(notes->seal.term, known_term_))
    co_return true;
  // It may merely be the last founder of this very history. Then the others still have a quorum.
  if (notes->seal.is_empty())
    co_return (co_await self_.commit_barrier(tuning::kEtcdPeerSilence)).has_value();
  spdlog::error("etcd/{} has begun anew without this member, which must catch up", peer.id());
  ::_exit(1);
}

// etcd gives up on a request that is held for long, so its next one joins the same check.
asio::awaitable<bool> RaftGate::may_send_database() {
  if (loop_.now() < good_until_) co_return true;
  if (checking_->size() == 0) checking_->spawn(check_database());
  co_await wait_until([this] { return checking_->size() == 0; });
  co_return last_problem_.empty();
}

// The database is read first, so that the log has all that it has applied.
Task<> RaftGate::check_database() {
  const Time began = loop_.now();
  const Result<Bytes> database = co_await fetch_database(self_);
  // At a limit on threads, the check runs on this one.
  auto checking = std::async(std::launch::async | std::launch::deferred, [&]() -> std::string {
    if (!database) return database.error().message;
    const CheckedDisk disk = check_disk(member_, *database);
    return disk.is_usable() ? "" : disk.problem;
  });
  while (checking.wait_for(0s) == std::future_status::timeout)
    co_await loop_.sleep(tuning::kEtcdGatePollInterval);
  const std::string earlier = std::exchange(last_problem_, checking.get());
  if (last_problem_.empty()) {
    good_until_ = loop_.now() + (loop_.now() - began);
  } else if (last_problem_ != earlier) {
    spdlog::warn("not sending the database to a member that lags: {}", last_problem_);
  }
}

}  // namespace tierswap
