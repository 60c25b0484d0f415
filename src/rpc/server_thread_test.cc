// A real server, whose loop the test runs or leaves standing, and a caller on another loop.
#include <gtest/gtest.h>

#include <thread>

#include "admin/setup/authority.h"
#include "cli/cluster/ports.h"
#include "daemon/files.h"
#include "io/linux/scratch_folder.h"
#include "io/linux/tls_network.h"
#include "rpc/peer.h"
#include "rpc/server.h"
#include "rpc/tuning.h"

namespace tierswap {
namespace {

Task<pb::Reply> reply_with(std::string data) {
  pb::Reply reply;
  reply.set_data(std::move(data));
  co_return reply;
}

Server::ThreadHandler reads_stay_on_the_thread(Loop& /*thread*/, const Server::OnLoop& on_loop) {
  return
      [on_loop](const std::string& caller, const pb::Request& request, const SharedBytes& segment) {
        if (request.has_put_segment())
          return reply_with(segment.empty() ? "in the request" : Bytes(segment));
        return request.has_read_segment() ? reply_with(caller) : on_loop(reply_with("loop"));
      };
}

struct TlsServerThreads : testing::TestWithParam<Traffic> {
  TlsServerThreads() {
    EXPECT_TRUE(listening);
    ping.mutable_ping();
    read.mutable_read_segment();
    grant.mutable_grant();
    EXPECT_EQ(with_the_loop_running(peer.call(grant, 60s)).data(), "loop");
  }

  std::unique_ptr<Network> join(LinuxLoop& loop, const std::string& role, size_t io_threads) {
    const Credentials own = authority.certify(role + "/0");
    const TlsFiles files{folder / "ca.crt", folder / (role + ".crt"), folder / (role + ".key")};
    EXPECT_TRUE(write_file(files.ca, authority.own().certificate) &&
                write_file(files.certificate, own.certificate) && write_file(files.key, own.key));
    return make_tls_network(loop, files, {.io_threads = io_threads}).value();
  }
  pb::Reply with_the_loop_running(Future<pb::Reply> call) {
    const std::jthread thread([this] { servers_loop.run(); });
    pb::Reply reply = callers_loop.run(std::move(call));
    servers_loop.stop();
    return reply;
  }

  ScratchFolder folder;
  Authority authority = Authority::create("test");
  PortAllocator ports;
  const std::string address = ports.pick("127.0.0.1");
  pb::Request ping, read, grant;
  LinuxLoop servers_loop, callers_loop;
  std::unique_ptr<Network> pool = join(servers_loop, "pool", 3);
  std::unique_ptr<Network> host = join(callers_loop, "host", 0);
  std::unique_ptr<Server> server =
      std::make_unique<Server>(servers_loop, *pool, reads_stay_on_the_thread);
  Result<> listening = server->listen(address);
  Peer peer{callers_loop, *host, "pool/0", address, {}, GetParam()};
};

INSTANTIATE_TEST_SUITE_P(, TlsServerThreads, testing::Values(Traffic::urgent, Traffic::bulk));

TEST_P(TlsServerThreads, AnswerReadsAndPingsWhileTheLoopIsBusy) {
  Future<pb::Reply> granted = peer.call(grant, 60s);
  EXPECT_TRUE(outcome(callers_loop.run(peer.call(ping, 60s))));
  EXPECT_EQ(callers_loop.run(peer.call(read, 60s)).data(), "host/0");
  EXPECT_FALSE(granted.await_ready());
  EXPECT_EQ(with_the_loop_running(std::move(granted)).data(), "loop");
}

TEST_P(TlsServerThreads, LetALoopThatHangsPassForADeadNode) {
  const Future<pb::Reply> granted = peer.call(grant, 60s);
  while (peer.responsive()) {
    ASSERT_FALSE(granted.await_ready());
    callers_loop.run(callers_loop.sleep(10ms));
  }
}

TEST_P(TlsServerThreads, TellCallersToGoOnWaiting) {
  server->is_passing_on = [] { return true; };
  for (int pings = 0; !with_the_loop_running(peer.call(ping, 60s)).is_passing_on(); ++pings) {
    ASSERT_LT(pings, 100);
    callers_loop.run(callers_loop.sleep(tuning::kBusyPingInterval));
  }
}

TEST_P(TlsServerThreads, MayBeDestroyedWithCallsOpen) {
  Future<pb::Reply> granted = peer.call(grant, 60s);
  ASSERT_TRUE(outcome(callers_loop.run(peer.call(read, 60s))));
  server.reset();
  EXPECT_TRUE(failed_with(outcome(with_the_loop_running(std::move(granted))), Code::unreachable));
}

TEST_P(TlsServerThreads, ReceiveCarriedSegmentsApartBetweenOtherRequests) {
  std::vector<std::pair<Bytes, Future<pb::Reply>>> calls;
  for (const uint64_t bytes : {kKiB, 64 * kKiB, 2 * kMiB + 1, 4 * kMiB, 4 * kMiB + 1}) {
    pb::Request put;
    put.mutable_relay();
    put.mutable_put_segment()->set_data(random_bytes(bytes));
    const bool is_apart = bytes > kKiB && bytes <= kMaxSegmentBytes;
    calls.emplace_back(is_apart ? put.put_segment().data() : "in the request", peer.call(put, 60s));
    calls.emplace_back("host/0", peer.call(read, 60s));
  }
  for (auto& [expected, call] : calls)
    EXPECT_TRUE(with_the_loop_running(std::move(call)).data() == expected) << expected.size();
}

}  // namespace
}  // namespace tierswap
