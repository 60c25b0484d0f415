#include "host/daemon/handover.h"

#include <spdlog/spdlog.h>

#include "base/deferred.h"
#include "format/digest.h"
#include "host/daemon/tuning.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

Bytes proof_of(const std::string& uuid, const std::string& speaker) {
  const Digest digest = digest_of({"handover ", speaker, " ", uuid});
  return {digest.begin(), digest.end()};
}

}  // namespace

Task<pb::Reply> hand_over(const HostConfig& config, HostControl& control, ShardThread& shard,
                          std::string caller, pb::HandoverRequest request) {
  const pb::HostStatus now = co_await control.status();
  if (const Result<> serving = control.check_serving(now); !serving)
    co_return error_reply(serving.error());
  for (const pb::VmStatus& vm : now.shard().vms()) {
    if (vm.spec().name() != request.vm() || !vm.in_use()) continue;
    std::optional<pb::GuestRecord> record = GuestRecords(config.socket_folder()).read(request.vm());
    if (!record || request.proof() != proof_of(record->start().uuid(), caller)) break;
    pb::Reply reply;
    pb::Handover& handover = *reply.mutable_handover();
    handover.set_proof(proof_of(record->start().uuid(), host_name(config.id)));
    record->mutable_start()->clear_uuid();
    record->mutable_limits()->MergeFrom(limits_in(vm.spec()));
    *handover.mutable_record() = std::move(*record);
    if (request.hot_pages() > 0) {
      Bytes bitmap = co_await shard.hot_pages(request.vm(), request.hot_pages());
      if (bitmap.size() < kMaxRequestBytes) handover.set_hot_pages(std::move(bitmap));
    }
    co_return reply;
  }
  co_return error_reply({Code::not_found, "that guest does not run here"});
}

SourceSearch::SourceSearch(Loop& loop, Network& network, KeyValue& etcd, uint32_t host,
                           const std::string& guest, pb::GuestStart start)
    : loop_(loop),
      network_(network),
      registry_(etcd),
      host_(host),
      guest_(guest_name_of(start.source().empty() ? guest : start.source())),
      start_(std::move(start)),
      progress_(loop) {}

Task<std::optional<pb::GuestRecord>> SourceSearch::find_record() {
  if (start_.uuid().empty() && start_.source().empty()) co_return std::nullopt;
  const Time deadline = loop_.now() + tuning::kHandoverTimeout;
  tasks_.spawn(search());
  while (!record_ && tasks_.size() > 0 && loop_.now() < deadline) co_await progress_.wait(deadline);
  if (!record_ && tasks_.size() > 0) {
    spdlog::warn(
        "etcd or a host does not answer, so {} starts without any limits that it has elsewhere",
        guest_);
  }
  co_return record_;
}

Task<Bytes> SourceSearch::hot_pages(uint32_t count) {
  if (!source_) co_return Bytes();
  const Result<pb::Handover> answer = co_await ask(*source_, count);
  co_return answer ? answer->hot_pages() : Bytes();
}

Task<> SourceSearch::search() {
  const Deferred notify([this] { progress_.notify(); });
  Result<std::vector<pb::VmSpec>> vms;
  Result<std::vector<pb::HostRecord>> hosts;
  for (Retry retry(loop_, tuning::kHandoverRetry);; co_await retry.wait()) {
    vms = co_await registry_.vms(guest_);
    hosts = co_await registry_.hosts();
    if (vms && hosts) break;
  }
  for (const pb::VmSpec& vm : *vms) {
    if (start_.uuid().empty() && vm.name() != start_.source()) continue;
    const auto host = std::ranges::find(*hosts, vm.owner(), &pb::HostRecord::id);
    if (guest_name_of(vm.name()) != guest_ || vm.owner() == host_ || host == hosts->end()) continue;
    const std::string name = host_name(host->id());
    tasks_.spawn(try_candidate(
        {vm.name(), name, std::make_unique<Peer>(loop_, network_, name, host->address())}));
  }
}

Task<> SourceSearch::try_candidate(Candidate candidate) {
  const Deferred notify([this] { progress_.notify(); });
  for (Retry retry(loop_, tuning::kHandoverRetry);; co_await retry.wait()) {
    const Result<pb::Handover> answer = co_await ask(candidate, 0);
    if (failed_with(answer, Code::unreachable)) continue;
    if (answer && !record_) {
      record_ = answer->record();
      source_ = std::move(candidate);
    }
    co_return;
  }
}

Task<Result<pb::Handover>> SourceSearch::ask(const Candidate& candidate, uint32_t hot_pages) {
  pb::Request request;
  request.mutable_handover()->set_vm(candidate.vm);
  request.mutable_handover()->set_proof(proof_of(start_.uuid(), host_name(host_)));
  request.mutable_handover()->set_hot_pages(hot_pages);
  pb::Reply reply = co_await candidate.peer->call(std::move(request), tuning::kHandoverTimeout);
  if (const Result<> answered = outcome(reply); !answered) co_return fail(answered);
  if (reply.handover().proof() != proof_of(start_.uuid(), candidate.host))
    co_return fail(Code::not_found);
  co_return std::move(*reply.mutable_handover());
}

}  // namespace tierswap
