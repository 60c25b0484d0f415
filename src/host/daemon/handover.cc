#include "host/daemon/handover.h"

#include <spdlog/spdlog.h>

#include "base/deferred.h"
#include "format/digest.h"
#include "host/daemon/guest_settings.h"
#include "host/daemon/tuning.h"
#include "io/gather.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

Bytes proof_of(const std::string& uuid, const std::string& speaker) {
  const Digest digest = digest_of({"handover ", speaker, " ", uuid});
  return {digest.begin(), digest.end()};
}

// The guests that run here, with the quotas and rates that their VMs have now. One that has been
// unpaged may have no VM. A launcher that got a VM and could not use it has started a stock QEMU,
// of which its record says nothing.
std::map<std::string, pb::GuestRecord> running_guests(const GuestRecords& records,
                                                      const pb::HostStatus& host,
                                                      RecentGuests& recent) {
  std::map<std::string, pb::GuestRecord> guests;
  for (const std::string& name : recent.running()) {
    const std::optional<pb::GuestRecord> record = records.read(name);
    if (record && record->is_unpaged()) guests[name] = *record;
  }
  for (const pb::VmStatus& vm : host.shard().vms()) {
    std::optional<pb::GuestRecord> record = records.read(vm.spec().name());
    if (!vm.in_use() || !record || !is_record_of(vm.spec(), *record)) continue;
    record->mutable_limits()->MergeFrom(limits_in(vm.spec()));
    guests[guest_name_of(vm.spec().name())] = std::move(*record);
  }
  return guests;
}

bool is_sought(const std::string& name, const pb::GuestRecord& record,
               const pb::HandoverRequest& request, const std::string& caller) {
  const std::string& uuid = record.start().uuid();
  const bool matches = request.vm().empty() ? !uuid.empty() && record.ram_bytes() > 0
                                            : name == guest_name_of(request.vm());
  return matches && request.proof() == proof_of(uuid, caller);
}

// The QEMUs here that have started unpaged, and whose UUID the caller knows.
Task<Result<std::vector<Qemu>>> find_stock_qemus(QemuCensus& census, std::string caller,
                                                 Bytes proof) {
  Result<std::vector<Qemu>> qemus = co_await census.take();
  if (!qemus) co_return qemus;
  std::erase_if(*qemus, [&](const Qemu& qemu) {
    return !qemu.memory_socket.empty() || qemu.uuid.empty() || proof != proof_of(qemu.uuid, caller);
  });
  co_return qemus;
}

}  // namespace

Task<pb::Reply> hand_over(const HostConfig& config, HostControl& control, ShardThread& shard,
                          std::string caller, pb::HandoverRequest request) {
  if (request.seeks_stock_qemu()) {
    const auto qemus = co_await find_stock_qemus(control.census(), caller, request.proof());
    if (!qemus)
      co_return error_reply({Code::io, qemus.error().message});  // This host is not silent.
    pb::Reply reply;
    for (const Qemu& qemu : *qemus) {
      reply.mutable_handover()->set_proof(proof_of(qemu.uuid, host_name(config.id)));
      reply.mutable_handover()->set_has_stock_qemu(true);
    }
    co_return reply;
  }
  const pb::HostStatus now = co_await control.status();
  if (const Result<> serving = control.check_serving(now); !serving)
    co_return error_reply(serving.error());
  const GuestRecords records(config.socket_folder());
  auto guests = running_guests(records, now, control.recent_guests());
  std::erase_if(guests, [&](const auto& each) {
    return !is_sought(each.first, each.second, request, caller);
  });
  if (guests.size() > 1)
    co_return error_reply({Code::conflict, "several guests here have that UUID"});
  for (const auto& [name, record] : guests) {
    std::ignore = records.update(name, [](auto& kept) { kept.set_may_run_elsewhere(true); });
    GuestParts parts = with_dimms(records, record, kMaxVmBytes);
    std::erase_if(parts.dimms, [](const auto& dimm) {
      return dimm.second.removed_at() != 0 && !dimm.second.is_unpaged();
    });
    pb::Reply reply;
    pb::Handover& handover = *reply.mutable_handover();
    handover.set_proof(proof_of(record.start().uuid(), host_name(config.id)));
    *handover.mutable_record() = joined(parts);
    handover.set_is_attached(record.ram_bytes() > 0);
    handover.mutable_record()->mutable_start()->clear_uuid();
    for (const pb::VmStatus& vm : now.shard().vms()) {
      if (request.hot_pages() == 0 || guest_name_of(vm.spec().name()) != name ||
          !is_record_of(vm.spec(), record)) {
        continue;
      }
      Bytes bitmap = co_await shard.hot_pages(vm.spec().name(), request.hot_pages());
      if (bitmap.size() < kMaxRequestBytes) handover.set_hot_pages(std::move(bitmap));
    }
    co_return reply;
  }
  std::vector<Qemu> qemus;
  if (request.vm().empty())
    qemus = (co_await find_stock_qemus(control.census(), caller, request.proof())).value_or(qemus);
  for (const Qemu& qemu : qemus) {
    if (qemu.why_unpaged != kWhyOptedOutIsUnpaged) continue;
    pb::Reply reply;
    reply.mutable_handover()->set_proof(proof_of(qemu.uuid, host_name(config.id)));
    reply.mutable_handover()->mutable_record()->set_is_opted_out(true);
    co_return reply;
  }
  co_return error_reply({Code::not_found, "that guest does not run here"});
}

Task<bool> is_paged_here(const HostConfig& config, HostControl& control, pb::GuestStart start) {
  const pb::HostStatus now = co_await control.status();
  co_return std::ranges::any_of(now.shard().vms(), [&](const pb::VmStatus& vm) {
    if (vm.spec().name() != start.source() || !vm.in_use()) return false;
    const auto record = GuestRecords(config.socket_folder()).read(start.source());
    return record && is_record_of(vm.spec(), *record) && record->ram_bytes() > 0 &&
           record->start().uuid() == start.uuid();
  });
}

SourceSearch::SourceSearch(Loop& loop, Network& network, KeyValue& etcd, KnownHosts& hosts,
                           uint32_t host, const std::string& guest, pb::GuestStart start)
    : loop_(loop),
      network_(network),
      registry_(etcd),
      hosts_(hosts),
      host_(host),
      guest_(guest_name_of(start.source().empty() ? guest : start.source())),
      start_(std::move(start)),
      progress_(loop) {}

Task<std::optional<pb::GuestRecord>> SourceSearch::find_record(bool asks_every_host) {
  if (std::exchange(has_searched_, true) || (start_.uuid().empty() && start_.source().empty()))
    co_return record_;
  const bool is_named = !start_.source().empty();
  tasks_.spawn(search(asks_every_host && !is_named));
  co_await await_answers(tuning::kHandoverByNameTime);
  if (!has_listed_ && !start_.uuid().empty() && (asks_every_host || is_named)) {
    for (const pb::HostRecord& host : hosts_.last_listed()) begin_asking(host, "");
  }
  co_await await_answers(tuning::kHandoverTimeout - tuning::kHandoverByNameTime);
  has_missed_etcd_ = !has_listed_ && !record_;
  if (!record_ && tasks_.size() > 0) {
    spdlog::warn(
        "etcd or a host does not answer, so {} may start without limits that it has elsewhere",
        guest_);
  }
  co_return record_;
}

Result<> SourceSearch::check_no_silent_source(const ClientProcess& launcher) const {
  if (record_ || (silent_.empty() && (has_listed_ || start_.source().empty()))) return {};
  return fail(launcher.age() < tuning::kSilentSourceTimeout ? Code::unreachable : Code::conflict,
              fmt::format("{} does not answer, so {} would lose the limits that it has on another "
                          "host; try again once `tierswap status` is healthy",
                          silent_.empty() ? "etcd" : *silent_.begin(), guest_));
}

Task<bool> SourceSearch::finds_it_late() {
  if (!std::exchange(has_missed_etcd_, false)) co_return false;
  co_await await_answers(tuning::kHandoverTimeout);
  co_return record_.has_value();
}

bool SourceSearch::may_run_under_another_name() const {
  return source_ ? source_->vm.empty() : tasks_.size() > 0;
}

Task<> SourceSearch::await_answers(Duration patience, size_t other_tasks) {
  const Time deadline = loop_.now() + patience;
  while ((record_ ? unanswered_ > 0 : tasks_.size() > other_tasks) && loop_.now() < deadline)
    co_await progress_.wait(deadline);
}

Task<bool> SourceSearch::is_paged_there(QemuCensus& census) {
  co_await find_record(/*asks_every_host=*/true);
  if (!source_) co_return false;
  Result<pb::Handover> answer = co_await ask(*source_, guest_, 0);
  // A daemon before 0.5.0 hands over a stock QEMU's record too, and does not say which it is. But
  // only a pager names hot pages.
  if (answer && !answer->is_attached()) answer = co_await ask(*source_, guest_, 1);
  if (!answer || (!answer->is_attached() && answer->hot_pages().empty())) co_return false;
  if (!start_.source().empty()) co_return true;
  const std::string own = host_name(host_);
  const auto here = co_await find_stock_qemus(census, own, proof_of(start_.uuid(), own));
  if (!here || !here->empty()) co_return false;
  std::vector<Task<bool>> searches;
  for (const pb::HostRecord& host : hosts_.last_listed()) searches.push_back(has_stock_qemu(host));
  co_return std::ranges::count(co_await gather(std::move(searches)), true) == 0;
}

// A silent host counts as having none. Otherwise one dead host would unpage every such arrival.
// One that could not look may have one.
Task<bool> SourceSearch::has_stock_qemu(pb::HostRecord host) {
  const std::string name = host_name(host.id());
  Peer peer(loop_, network_, name, host.address());
  pb::HandoverRequest question;
  question.set_seeks_stock_qemu(true);
  const Result<pb::Handover> answer =
      co_await call(peer, name, question, tuning::kStockQemuSearchTime);
  co_return answer ? answer->has_stock_qemu() : failed_with(answer, Code::io);
}

Task<Bytes> SourceSearch::hot_pages(uint32_t count) {
  if (!source_ || is_disputed_) co_return Bytes();
  const Result<pb::Handover> answer = co_await ask(*source_, source_->vm, count);
  co_return answer ? answer->hot_pages() : Bytes();
}

Task<> SourceSearch::search(bool asks_every_host) {
  const Deferred notify([this] { progress_.notify(); });
  Result<std::vector<pb::VmSpec>> vms;
  Result<std::vector<pb::HostRecord>> hosts;
  for (Retry retry(loop_, tuning::kHandoverRetry);; co_await retry.wait()) {
    vms = co_await registry_.vms(guest_);
    hosts = co_await hosts_.renew();
    if (vms && hosts) break;
  }
  has_listed_ = true;
  for (const pb::VmSpec& vm : *vms) {
    if (start_.uuid().empty() && vm.name() != start_.source()) continue;
    const auto host = std::ranges::find(*hosts, vm.owner(), &pb::HostRecord::id);
    if (guest_name_of(vm.name()) != guest_ || vm.is_removed() || host == hosts->end()) continue;
    silent_.insert(host_name(host->id()));
    begin_asking(*host, vm.name());
  }
  if (!asks_every_host) co_return;
  co_await await_answers(tuning::kHandoverByNameTime, /*other_tasks=*/1);
  if (record_) co_return;
  for (const pb::HostRecord& host : *hosts) begin_asking(host, "");
}

void SourceSearch::begin_asking(const pb::HostRecord& host, std::string vm) {
  const std::string name = host_name(host.id());
  ++unanswered_;
  tasks_.spawn(try_candidate(
      {std::move(vm), name, std::make_unique<Peer>(loop_, network_, name, host.address())}));
}

Task<> SourceSearch::try_candidate(Candidate candidate) {
  const Deferred notify([this] { progress_.notify(); });
  for (Retry retry(loop_, tuning::kHandoverRetry);; co_await retry.wait()) {
    const Result<pb::Handover> answer = co_await ask(candidate, candidate.vm, 0);
    if (failed_with(answer, Code::unreachable)) continue;
    silent_.erase(candidate.host);
    --unanswered_;
    if (answer) note_answer(std::move(candidate), answer->record());
    co_return;
  }
}

void SourceSearch::note_answer(Candidate candidate, const pb::GuestRecord& record) {
  if (!record_) {
    record_ = record;
    source_ = std::move(candidate);
  } else if (record.ram_bytes() != record_->ram_bytes() ||
             record.limits().SerializeAsString() != record_->limits().SerializeAsString()) {
    is_disputed_ = true;
    spdlog::warn("guests on {} and {} both have the UUID of {}, so it gets the limits of neither",
                 source_->host, candidate.host, guest_);
  }
}

Task<Result<pb::Handover>> SourceSearch::ask(const Candidate& candidate, std::string vm,
                                             uint32_t hot_pages) {
  pb::HandoverRequest question;
  question.set_vm(vm);
  question.set_hot_pages(hot_pages);
  co_return co_await call(*candidate.peer, candidate.host, question, tuning::kHandoverTimeout);
}

Task<Result<pb::Handover>> SourceSearch::call(Peer& peer, std::string host,
                                              pb::HandoverRequest question, Duration timeout) {
  pb::Request request;
  *request.mutable_handover() = std::move(question);
  request.mutable_handover()->set_proof(proof_of(start_.uuid(), host_name(host_)));
  pb::Reply reply = co_await peer.call(std::move(request), timeout);
  if (const Result<> answered = outcome(reply); !answered) co_return fail(answered);
  if (reply.handover().proof() != proof_of(start_.uuid(), host)) co_return fail(Code::not_found);
  co_return std::move(*reply.mutable_handover());
}

}  // namespace tierswap
