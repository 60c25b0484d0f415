#include "etcd/second_opinion.h"

#include <fmt/core.h>
#include <google/protobuf/util/json_util.h>

#include "etcd/database.h"
#include "etcd/tuning.h"

namespace tierswap {
namespace {

constexpr unsigned kHttpOk = 200;
constexpr uint64_t kNoSuchRevision = UINT64_MAX;

// The read is linearizable.
Task<std::optional<pb::EtcdRange>> read(EtcdPeer& peer, std::string request, Duration timeout) {
  const HttpAnswer answer = co_await peer.etcd().post("/v3/kv/range", std::move(request), timeout);
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  pb::EtcdRange range;
  if (answer.status != kHttpOk || !JsonStringToMessage(answer.body, &range, options).ok())
    co_return std::nullopt;
  co_return range;
}

Task<std::optional<uint64_t>> digest_at(EtcdPeer& peer, DatabaseSeal seal, Duration timeout) {
  const auto now = co_await read(peer, R"({"key": "AA=="})", timeout);
  if (!now || now->header().raft_term() != seal.term) co_return std::nullopt;
  if (now->header().revision() < seal.revision) co_return kNoSuchRevision;
  const auto all = co_await read(
      peer, fmt::format(R"({{"key": "AA==", "range_end": "AA==", "revision": {}}})", seal.revision),
      tuning::kEtcdMaxPeerTimeout);
  if (!all || all->header().raft_term() != seal.term) co_return std::nullopt;
  uint64_t sum = 0;
  for (const pb::EtcdKeyValue& pair : all->kvs()) sum += digest_of(pair);
  co_return sum;
}

}  // namespace

Task<std::map<uint64_t, size_t>> poll_digests(std::span<EtcdPeer> peers, DatabaseSeal seal,
                                              Duration timeout) {
  std::map<uint64_t, size_t> members;
  for (EtcdPeer& peer : peers) {
    if (!std::holds_alternative<RunningMember>(peer.state())) continue;
    if (const std::optional<uint64_t> digest = co_await digest_at(peer, seal, timeout))
      ++members[*digest];
  }
  co_return members;
}

}  // namespace tierswap
