// A poll of many hosts reports none as down that it has not asked, or has not waited for.
#include "admin/status_poll.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

// Notes each attempt to connect, and never answers.
struct SilentNetwork final : Network {
  explicit SilentNetwork(Loop& loop) : loop(loop) {}

  Future<Result<std::unique_ptr<Connection>>> connect(const std::string& /*address*/,
                                                      Traffic /*traffic*/) override {
    ++attempts;
    last_attempt = loop.now();
    most_in_a_turn = std::max(most_in_a_turn, ++in_this_turn);
    loop.post([this] { in_this_turn = 0; });
    return Promise<Result<std::unique_ptr<Connection>>>().future();
  }
  Result<std::unique_ptr<Listener>> listen(const std::string& /*address*/,
                                           Acceptor /*acceptor*/) override {
    return fail(Code::invalid);
  }
  Task<Result<std::unique_ptr<BlockingConnection>>> connect_blocking(
      std::string /*address*/) override {
    co_return fail(Code::invalid);
  }

  Loop& loop;
  size_t attempts = 0;
  Time last_attempt;
  int in_this_turn = 0;
  int most_in_a_turn = 0;
};

struct PollOfManyHosts : testing::Test {
  static constexpr size_t kHosts = 200;
  static constexpr Duration kTimeout = 100ms;

  void poll() {
    AdminConfig config;
    config.hosts.assign(kHosts, "there");
    const ClusterView view = loop.run(
        poll_status(loop, network, connections, config, kTimeout, {}, UnservedVms::skipped));
    EXPECT_EQ(view.hosts.size(), kHosts);
  }

  LinuxLoop loop;
  SilentNetwork network{loop};
  ConnectionCache connections;
};

TEST_F(PollOfManyHosts, AsksEachAndGivesTheLastItsWholeTime) {
  poll();
  EXPECT_GE(loop.now(), network.last_attempt + kTimeout);
  EXPECT_EQ(network.attempts, kHosts);
}

TEST_F(PollOfManyHosts, AttendsToItsConnectionsBeforeItOpensMore) {
  poll();
  EXPECT_LE(network.most_in_a_turn, 2);
}

}  // namespace
}  // namespace tierswap
