#include "etcd/raft_gate.h"

#include <spdlog/spdlog.h>

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <future>

#include "etcd/disk_copy.h"
#include "etcd/disk_files.h"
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

// The database is read first, so that the log has all that it has applied.
Result<> check_running_disk(const std::filesystem::path& member) {
  const Result<Bytes> database = read_whole(member / kDatabaseFile);
  if (!database) return fail(database);
  const CheckedDisk disk = check_disk(member, *database);
  if (!disk.is_usable()) return fail(Code::corrupt, disk.problem);
  return {};
}

}  // namespace

Result<RaftGate> RaftGate::open(LinuxLoop& loop, const EtcdMemberConfig& config) {
  Result<EtcdPeer> self = EtcdPeer::connect(loop, config, config.id);
  if (!self) return fail(self);
  Result<std::vector<EtcdPeer>> peers = EtcdPeer::connect(loop, config);
  if (!peers) return fail(peers);
  return RaftGate(config.data / kMemberFolder, std::move(*self), std::move(*peers));
}

asio::awaitable<bool> RaftGate::may_listen_to(std::string member) {
  const auto peer = std::ranges::find(
      peers_, member, [](const EtcdPeer& other) { return fmt::format("etcd/{}", other.id()); });
  if (peer == peers_.end()) co_return false;
  std::optional<bool> verdict;
  const auto ask = [](Task<bool> question, std::optional<bool>& answer) -> Task<> {
    answer = co_await question;
  };
  Scope asking;
  asking.spawn(ask(shares_history(*peer), verdict));
  co_await wait_until([&] { return verdict.has_value(); });
  co_return verdict.value_or(false);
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
  if (notes->seal.applied == 0)
    co_return (co_await self_.commit_barrier(tuning::kEtcdPeerSilence)).has_value();
  spdlog::error("etcd/{} has begun anew without this member, which must catch up", peer.id());
  ::_exit(1);
}

asio::awaitable<bool> RaftGate::may_send_database() {
  auto checking = std::async(std::launch::async, check_running_disk, member_);
  co_await wait_until([&] { return checking.wait_for(0s) == std::future_status::ready; });
  const Result<> checked = checking.get();
  if (!checked && std::exchange(last_problem_, checked.error().message) != checked.error().message)
    spdlog::warn("not sending the database to a member that lags: {}", last_problem_);
  co_return checked.has_value();
}

}  // namespace tierswap
