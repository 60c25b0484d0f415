#include "fleet/counting_network.h"

#include "base/limits.h"
#include "format/messages.pb.h"

namespace tierswap {

// Such as a request that only asks a node to pass another on.
constexpr size_t kWithoutBody = RequestCounts().size() - 1;

class CountingNetwork::Counted final : public Connection {
 public:
  Counted(CountingNetwork& network, std::string address, std::unique_ptr<Connection> connection)
      : network_(network), address_(std::move(address)), connection_(std::move(connection)) {}

  const std::string& peer() const override { return connection_->peer(); }
  void start(Callbacks callbacks) override { connection_->start(std::move(callbacks)); }
  void send(Bytes message) override {
    network_.count(address_, message);
    connection_->send(std::move(message));
  }

 private:
  CountingNetwork& network_;
  const std::string address_;
  std::unique_ptr<Connection> connection_;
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

void CountingNetwork::count(const std::string& address, const Bytes& message) {
  if (!clock_.measures(real_now())) return;
  pb::Request request;
  ensure(request.ParseFromString(message), "a shard sends only requests");
  const auto* body = pb::Request::descriptor()->FindFieldByNumber(request.body_case());
  RequestCount& sent = counts_.at(body ? body->index() : kWithoutBody);
  ++sent.count;
  sent.bytes += message.size();
  if (on_page_read && request.has_read_segment() && !request.read_segment().uncached() &&
      request.read_segment().length() <= kPageSize)
    on_page_read(address, message);
}

std::string request_name(size_t position) {
  if (position == kWithoutBody) return "without_body";
  return std::string(pb::Request::descriptor()->field(static_cast<int>(position))->name());
}

}  // namespace tierswap
