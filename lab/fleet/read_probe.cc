#include "fleet/read_probe.h"

#include <random>

#include "io/linux/real_time.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

constexpr double kProbesPerSecond = 100;

}  // namespace

ReadProbe::ReadProbe(Network& network, const RunClock& clock, FlatHistogram& times)
    : network_(network), clock_(clock), times_(times), thread_([this] { run(); }) {}

void ReadProbe::note_read(const std::string& address, const Bytes& request) {
  std::unique_lock lock(mutex_);
  Node& node = nodes_[address];
  node.request = request;
  if (!std::exchange(node.needs_connection, false)) return;
  lock.unlock();
  connecting_.spawn(connect(address, node));
}

Task<> ReadProbe::connect(std::string address, Node& node) {
  auto connection = co_await network_.connect_blocking(std::move(address));
  const std::scoped_lock lock(mutex_);
  node.needs_connection = !connection;
  if (connection) node.connection = std::move(*connection);
}

void ReadProbe::run() {
  try_real_time_priority(::pthread_self());  // As a fault thread has.
  std::mt19937_64 random(std::random_device{}());
  std::exponential_distribution gap(kProbesPerSecond);
  clock_.await(RunClock::Stage::measuring);
  while (real_now() < clock_.end()) {
    std::this_thread::sleep_for(std::chrono::duration<double>(gap(random)));
    std::unique_lock lock(mutex_);
    if (nodes_.empty()) continue;
    Node& node = std::next(nodes_.begin(), static_cast<int>(random() % nodes_.size()))->second;
    if (node.connection && !node.request.empty()) repeat_read(node, lock);
  }
}

// A read that gets no answer counts with the time that it has waited.
void ReadProbe::repeat_read(Node& node, std::unique_lock<std::mutex>& lock) {
  const Bytes request = std::exchange(node.request, {});
  lock.unlock();
  const Time asked = real_now();
  node.connection->send(request);
  std::optional<Bytes> message;
  pb::Reply reply;
  do {
    node.connection->receive(asked + kFleetDeadline,
                             [&](std::optional<Bytes> next) { message = std::move(next); });
  } while (message && reply.ParseFromString(*message) && reply.id() == kProgressReplyId);
  if (!message || !reply.data().empty()) times_.record(real_now() - asked);
  lock.lock();
  if (!message) node = {};
}

}  // namespace tierswap
