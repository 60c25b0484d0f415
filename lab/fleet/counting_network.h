// Counts and times the requests that a shard sends through a network while the clock measures. It
// belongs to the shard's loop.
#pragma once

#include <map>

#include "fleet/figures.h"
#include "io/network.h"
#include "replay/run_clock.h"

namespace tierswap {

class CountingNetwork final : public Network {
 public:
  CountingNetwork(std::unique_ptr<Network> network, const RunClock& clock,
                  GeneratorFigures& figures)
      : network_(std::move(network)), clock_(clock), figures_(figures) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address, Acceptor acceptor) override {
    return network_->listen(address, std::move(acceptor));
  }
  Future<Result<std::unique_ptr<Connection>>> connect(const std::string& address,
                                                      Traffic traffic) override;
  // Only fault threads and the probe use these connections.
  Task<Result<std::unique_ptr<BlockingConnection>>> connect_blocking(std::string address) override {
    return network_->connect_blocking(std::move(address));
  }

  // Says which requests it has spent most time waiting for since the last call, measured or not.
  std::string take_waits();
  void note_etcd_call(const char* kind, Duration took) { etcd_waits_[kind] += took; }

  std::function<void(const std::string& address, const Bytes& request)> on_page_read;

 private:
  class Counted;
  using Connected = Result<std::unique_ptr<Connection>>;

  Task<> wrap(std::string address, Future<Connected> connecting, Promise<Connected> wrapped);
  struct Open {
    size_t position;  // In RequestCounts.
    Time sent_at;
    bool reads_page = false;
  };

  Open count(const std::string& address, const Bytes& message);
  void note_reply(const std::string& node, const Open& request);

  std::unique_ptr<Network> network_;
  const RunClock& clock_;
  GeneratorFigures& figures_;
  std::map<std::pair<std::string, size_t>, Duration> waits_;  // By the node and the position.
  std::map<std::string, Duration> etcd_waits_;
  Scope scope_;
};

// Such as "read_segment", for a position in RequestCounts.
std::string request_name(size_t position);

}  // namespace tierswap
