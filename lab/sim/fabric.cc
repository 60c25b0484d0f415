#include "sim/fabric.h"

#include "sim/blocking_socket.h"
#include "sim/socket.h"

namespace tierswap::sim {
namespace {

constexpr Duration kConnectTimeout = 500ms;

class StopListening final : public Listener {
 public:
  explicit StopListening(Callback stop) : stop_(std::move(stop)) {}
  ~StopListening() override { stop_(); }

 private:
  Callback stop_;
};

}  // namespace

void Fabric::mend(const Port& from, const Port& to) {
  if (const auto cut = cuts_.find({&from, &to}); cut != cuts_.end()) cuts_.erase(cut);
}

Port::~Port() {
  for (const auto& socket : live_sockets()) socket->detach();
}

Result<std::unique_ptr<Listener>> Port::listen(const std::string& address, Acceptor acceptor) {
  if (!fabric_.listening_.try_emplace(address, this, std::move(acceptor)).second) {
    return fail(Code::conflict, address + " is in use");
  }
  return std::make_unique<StopListening>([this, address] { fabric_.listening_.erase(address); });
}

Future<Result<std::unique_ptr<Connection>>> Port::connect(const std::string& address,
                                                          Traffic /*traffic*/) {
  const Connected connected;
  const Time now = process_.now();
  process_.at(now + kConnectTimeout,
              [=] { connected.set(fail(Code::unreachable, address + " is silent")); });
  process_.at(now + fabric_.random_.stretch(3 * fabric_.latency) + extra_latency,
              [=, this] { try_connect(address, connected); });
  return connected.future();
}

Task<Result<std::unique_ptr<BlockingConnection>>> Port::connect_blocking(std::string address) {
  auto connected = co_await connect(address, Traffic::urgent);
  if (!connected) co_return fail(connected);
  co_return std::make_unique<BlockingSocket>(process_, std::move(*connected));
}

void Port::try_connect(const std::string& address, const Connected& connected) {
  const auto found = fabric_.listening_.find(address);
  if (found == fabric_.listening_.end()) {
    // A machine that is up refuses, and one that is not stays silent. Either could be the case.
    if (fabric_.random_.chance(0.8)) connected.set(fail(Code::unreachable, address + " refuses"));
    return;
  }
  Port& far = *found->second.port;
  if (fabric_.is_cut(*this, far) || fabric_.is_cut(far, *this)) return;

  // The handshake needs both processes to run, so the caller waits for a first, empty, message.
  auto [near_end, far_end] = Socket::pair(*this, far);
  Socket::when_greeted(std::move(near_end), process_.now() + kConnectTimeout, connected);
  far.process_.post([&far, address, end = std::move(far_end)]() mutable {
    const auto listening = far.fabric_.listening_.find(address);
    if (listening == far.fabric_.listening_.end() || listening->second.port != &far) return;
    end->send({});
    Acceptor(listening->second.acceptor)(std::move(end));
  });
}

Time Port::arrival_of(uint64_t bytes) {
  return sending.pass(fabric_.wire_.now(), bytes) +
         fabric_.random_.stretch(fabric_.latency + extra_latency);
}

std::vector<std::shared_ptr<Socket>> Port::live_sockets() {
  std::erase_if(sockets_, [](const auto& socket) { return socket.expired(); });
  return {sockets_.begin(), sockets_.end()};
}

void Port::reset_connections() {
  for (const auto& socket : live_sockets()) socket->reset();
}

void Port::lose_power() {
  powered_ = false;
  unpowered_ = live_sockets();
  for (const auto& socket : unpowered_) socket->vanish();
}

void Port::regain_power() {
  powered_ = true;
  unpowered_.clear();
}

}  // namespace tierswap::sim
