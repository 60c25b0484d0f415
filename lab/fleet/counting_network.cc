#include "fleet/counting_network.h"

#include <fmt/format.h>
#include <google/protobuf/io/coded_stream.h>

#include "base/limits.h"
#include "format/messages.pb.h"
#include "registry/names.h"

namespace tierswap {

// Such as a request that only asks a node to pass another on.
constexpr size_t kWithoutBody = RequestCounts().size() - 1;

namespace {

// Requests and replies both begin with it. Parsing all of a reply would copy its data.
uint64_t id_of(ByteView message) {
  static_assert(int{pb::Request::kIdFieldNumber} == 1 && int{pb::Reply::kIdFieldNumber} == 1);
  constexpr uint32_t kTagOfId = 1 << 3;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(message.data()),
                                               static_cast<int>(message.size()));
  uint64_t id = 0;
  return input.ReadTag() == kTagOfId && input.ReadVarint64(&id) ? id : 0;
}

}  // namespace

class CountingNetwork::Counted final : public Connection {
 public:
  Counted(CountingNetwork& network, std::string address, std::unique_ptr<Connection> connection)
      : network_(network), address_(std::move(address)), connection_(std::move(connection)) {}

  const std::string& peer() const override { return connection_->peer(); }
  uint32_t protocol() const override { return connection_->protocol(); }
  void start(Callbacks callbacks) override {
    callbacks.on_message = [this, deliver = std::move(callbacks.on_message)](Bytes message) {
      if (const auto request = open_.extract(id_of(message)))
        network_.note_reply(peer(), request.mapped());
      deliver(std::move(message));
    };
    connection_->start(std::move(callbacks));
  }
  void send(Bytes message) override {
    open_.emplace(id_of(message), network_.count(address_, message));
    connection_->send(std::move(message));
  }
  void encode_and_send(std::move_only_function<SplitMessage()> encode) override {
    SplitMessage split = encode();
    Bytes message = std::move(split.head) + split.tail;
    open_.emplace(id_of(message), network_.count(address_, message));
    connection_->encode_and_send(
        [message = std::move(message)]() mutable { return SplitMessage{std::move(message)}; });
  }

 private:
  CountingNetwork& network_;
  const std::string address_;
  std::unique_ptr<Connection> connection_;
  std::map<uint64_t, Open> open_;  // By id.
};

Future<CountingNetwork::Connected> CountingNetwork::connect(const std::string& address,
                                                            Traffic traffic) {
  const Promise<Connected> wrapped;
  scope_.spawn(wrap(address, network_->connect(address, traffic), wrapped));
  return wrapped.future();
}

Task<> CountingNetwork::wrap(std::string address, Future<Connected> connecting,
                             Promise<Connected> wrapped) {
  Connected connection = co_await connecting;
  if (connection) connection = std::make_unique<Counted>(*this, address, std::move(*connection));
  wrapped.set(std::move(connection));
}

CountingNetwork::Open CountingNetwork::count(const std::string& address, const Bytes& message) {
  pb::Request request;
  ensure(request.ParseFromString(message), "a shard sends only requests");
  const auto* body = pb::Request::descriptor()->FindFieldByNumber(request.body_case());
  const bool reads_page = request.has_read_segment() && !request.read_segment().uncached() &&
                          request.read_segment().length() <= kPageSize;
  const Open open{body ? body->index() : kWithoutBody, real_now(), reads_page};
  if (!clock_.measures(open.sent_at)) return open;
  RequestCount& sent = figures_.requests.at(open.position);
  ++sent.count;
  sent.bytes += message.size();
  if (on_page_read && reads_page) on_page_read(address, message);
  return open;
}

void CountingNetwork::note_reply(const std::string& node, const Open& request) {
  const Duration took = real_now() - request.sent_at;
  waits_[{node, request.position}] += took;
  SecondFigures* second = figures_.second_of(clock_, request.sent_at);
  if (!second) return;
  figures_.requests.at(request.position).latency.record(took);
  if (!request.reads_page || took <= second->slowest_reply) return;
  second->slowest_reply = took;
  second->slowest_node = std::to_underlying(node_named(node).value_or(PoolNodeId{}));
}

std::string CountingNetwork::take_waits() {
  std::map<std::string, Duration> by_node;
  std::map<std::string, Duration> by_kind;
  Duration all{};
  for (const auto& [awaited, time] : std::exchange(waits_, {})) {
    by_node[awaited.first] += time;
    by_kind[request_name(awaited.second)] += time;
    all += time;
  }
  for (const auto& [kind, time] : std::exchange(etcd_waits_, {})) {
    by_node["etcd"] += time;
    by_kind[kind] += time;
    all += time;
  }
  if (all == 0s) return "had no reply";
  const auto largest = [all](const std::map<std::string, Duration>& parts) {
    const auto& [name, time] =
        *std::ranges::max_element(parts, {}, [](const auto& part) { return part.second; });
    return fmt::format("{:.0f}% for {}", 100 * seconds(time) / seconds(all), name);
  };
  return fmt::format("waited {:.1f} s for all its requests together: {}, and {}", seconds(all),
                     largest(by_kind), largest(by_node));
}

std::string request_name(size_t position) {
  if (position == kWithoutBody) return "without_body";
  return std::string(pb::Request::descriptor()->field(static_cast<int>(position))->name());
}

}  // namespace tierswap
