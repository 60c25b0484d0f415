#include "bench/local/intake_client.h"

#include <algorithm>

#include "admin/setup/authority.h"
#include "bench/local/bare_disk.h"
#include "format/checksum.h"
#include "format/serial.h"
#include "host/pool_client/pair_put.h"
#include "io/gather.h"
#include "registry/names.h"

namespace tierswap {
namespace {

constexpr uint32_t kPutsInFlight = 8;
constexpr uint64_t kReadBytes = 2 * kKiB;
constexpr Duration kGrantInterval = 5ms;
constexpr Duration kCallTimeout = 30s;
constexpr Epoch kEpoch{INT64_MAX};  // Above that of the host whose place it takes.

}  // namespace

IntakeClient::IntakeClient(const IntakeOptions& options)
    : options_(options), data_(random_bytes(options.segment_bytes)), checksum_(checksum(data_)) {}

Result<std::unique_ptr<IntakeClient>> IntakeClient::open(const HostConfig& host,
                                                         const IntakeOptions& options) {
  std::unique_ptr<IntakeClient> client(new IntakeClient(options));
  auto real = RealMachine::open(client->loop_, host, host_name(host.id), /*io_threads=*/1);
  if (!real) return fail(real);
  client->real_ = std::move(*real);
  if (const Result<> connected = client->loop_.run(client->connect(host)); !connected)
    return fail(connected);
  return client;
}

// The host's journal has the pool's members.
Task<Result<>> IntakeClient::connect(const HostConfig& host) {
  const ShardOptions shard{.cluster = host.cluster, .owner = OwnerId{host.id}};
  stored_ = std::make_unique<StoredIndex>(real_.machine(), shard);
  if (const Result<> opened = co_await stored_->journal.open(); !opened) co_return opened;
  index_writer_ = std::make_unique<IndexWriter>(stored_->journal, stored_->index);
  links_ = std::make_unique<PoolLinks>(real_.machine(), stored_->index, *index_writer_, shard.owner,
                                       kEpoch, /*has_pool=*/true, [](Epoch) {});
  permits_ = std::make_unique<PermitRequester>(loop_, *links_);
  for (const Time end = loop_.now() + kCallTimeout; links_->writable().size() < options_.nodes;) {
    if (loop_.now() >= end) co_return fail(Code::unreachable, "a pool node does not answer");
    co_await links_->changed().wait(end);
  }
  co_return {};
}

Result<uint64_t> IntakeClient::send_until(Time end, uint64_t live_bytes) {
  const uint64_t earlier = segments_;
  std::vector<Task<Result<>>> senders;
  while (senders.size() < kPutsInFlight) senders.push_back(send_loop(end, live_bytes));
  for (const Result<>& sent : loop_.run(gather(std::move(senders)))) {
    if (!sent) return fail(sent);
  }
  return 2 * (segments_ - earlier) * data_.size();
}

Task<Result<IntakeClient::Stored>> IntakeClient::put() {
  const Serial name{kEpoch, ++segments_};
  pb::Request request;
  pb::PutSegment& put = *request.mutable_put_segment();
  *put.mutable_name() = encode(name);
  put.set_data(data_);
  put.set_checksum(checksum_);
  std::vector<Link> nodes = links_->all();
  std::optional<Permit> permit;
  for (const Time end = loop_.now() + kCallTimeout; !permit;) {
    if (loop_.now() >= end) co_return fail(Code::unreachable, "the pool gives no permit");
    co_await permits_->await_turn();
    for (size_t i = nodes.size(); i > 1; --i) std::swap(nodes[i - 1], nodes[loop_.random() % i]);
    permit = co_await permits_->request(nodes[0], {nodes.begin() + 1, nodes.end()}, data_.size());
  }
  put.set_partner(permit->nodes[1]->member.id());
  const Time permitted = loop_.now();
  const pb::Reply reply =
      co_await put_on_pair(loop_, *links_, *permits_, *permit, std::move(request), kCallTimeout);
  uploads_.record(loop_.now() - permitted);
  if (const Result<> stored = outcome(reply); !stored) co_return fail(stored);
  co_return Stored{name, permit->nodes};
}

Task<Result<>> IntakeClient::send_loop(Time end, uint64_t live_bytes) {
  while (loop_.now() < end) {
    const Result<Stored> stored = co_await put();
    if (!stored) co_return fail(stored);
    live_.push_back(*stored);
    if (live_.size() * data_.size() <= live_bytes) continue;
    for (const Link& holder : live_.front().holders) drops_.spawn(drop(holder, live_.front().name));
    live_.pop_front();
  }
  co_return {};
}

Task<> IntakeClient::drop(Link holder, Serial name) {
  pb::Request request;
  *request.mutable_drop_segments()->add_names() = encode(name);
  co_await links_->call(holder, &PoolLink::writes, std::move(request), kCallTimeout);
}

Task<Result<IntakeClient::Probes>> IntakeClient::probe_loop(Time end) {
  if (!probed_) {
    const Result<Stored> stored = co_await put();
    if (!stored) co_return fail(stored);
    probed_ = *stored;
  }
  const auto [name, holders] = *probed_;
  Probes probes;
  Scope grants;
  grants.spawn(grant_loop(holders[0], probes.grants));
  const uint64_t length = std::min(kReadBytes, data_.size());
  for (Time asked = loop_.now(); asked < end; asked = loop_.now()) {
    const uint64_t offset = loop_.random() % (data_.size() / length) * length;
    pb::Request request;
    *request.mutable_read_segment()->mutable_name() = encode(name);
    request.mutable_read_segment()->set_offset(offset);
    request.mutable_read_segment()->set_length(length);
    loop_.expect_requests();
    const pb::Reply reply = co_await links_->call(holders[loop_.random() % 2], &PoolLink::reads,
                                                  std::move(request), kCallTimeout);
    probes.reads.record(loop_.now() - asked);
    if (const Result<> read = outcome(reply); !read) co_return fail(read);
    if (reply.data() != ByteView(data_).substr(offset, length))
      co_return fail(Code::corrupt, "a pool node has returned wrong bytes");
    co_await loop_.sleep(kProbeInterval);
  }
  probes.extent_bytes = holders[0]->credit.block_bytes();
  co_return probes;
}

// As in a storm, they ask for advance credit and leave the reservation as it is.
Task<> IntakeClient::grant_loop(Link link, Histogram& waits) {
  for (;; co_await loop_.sleep(kGrantInterval)) {
    pb::Request request;
    *request.mutable_grant()->mutable_number() = encode(Serial{kEpoch, ++grants_});
    request.mutable_grant()->set_advance_bytes((1 + grants_ % 4) * data_.size());
    const Time asked = loop_.now();
    co_await links_->call(link, &PoolLink::reads, std::move(request), kCallTimeout);
    waits.record(loop_.now() - asked);
  }
}

}  // namespace tierswap
