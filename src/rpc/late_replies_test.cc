// A real connection runs its callback on the caller's stack, which on a fault's fiber is small.

#include <gtest/gtest.h>

#include "rpc/direct_peer.h"
#include "sim/computer.h"

namespace tierswap {
namespace {

// Holds all replies back, as a lost packet does, and then delivers them at once.
class StalledNetwork final : public Network {
 public:
  bool is_stalled = true;
  int deepest = 0;  // Of the calls to receive() within each other.

  Result<std::unique_ptr<Listener>> listen(const std::string&, Acceptor) override {
    return fail(Code::invalid);
  }
  Future<Result<std::unique_ptr<Connection>>> connect(const std::string&, Traffic) override {
    return Promise<Result<std::unique_ptr<Connection>>>().future();
  }
  Task<Result<std::unique_ptr<BlockingConnection>>> connect_blocking(std::string) override {
    co_return std::make_unique<Link>(*this);
  }

 private:
  class Link final : public BlockingConnection {
   public:
    explicit Link(StalledNetwork& network) : network_(network) {}
    const std::string& peer() const override { return peer_; }
    bool is_open() const override { return true; }

    void send(ByteView message) override {
      pb::Request request;
      ASSERT_TRUE(request.ParseFromString(Bytes(message)));
      replies_.emplace_back().set_id(request.id());
    }

    void receive(Time /*deadline*/, OnMessage then) override {
      if (network_.is_stalled) return then(std::nullopt);
      const Bytes reply = replies_.front().SerializeAsString();
      replies_.erase(replies_.begin());
      StalledNetwork& network = network_;  // The callback may destroy this link.
      network.deepest = std::max(network.deepest, ++network.depth_);
      then(reply);
      --network.depth_;
    }

   private:
    StalledNetwork& network_;
    std::string peer_ = "pool/0";
    std::vector<pb::Reply> replies_;
  };

  int depth_ = 0;
};

TEST(LateReplies, ABurstOfThemTakesLittleStack) {
  sim::World world;
  sim::Computer caller(world, "host/0");
  StalledNetwork network;
  DirectPeer peer(caller.process, network, "pool/0", "there");
  int answered = 0;
  for (int call = 0; call < 5000; ++call) {
    network.is_stalled = call < 4000;
    if (DirectPeer::Wait wait = peer.start({})) wait([&](auto reply) { answered += bool(reply); });
    peer.grow();
    world.run_for(1ms);
  }
  EXPECT_GT(answered, 900);
  EXPECT_LE(network.deepest, 4) << "each takes 16 KiB of a fiber's 256";
}

}  // namespace
}  // namespace tierswap
