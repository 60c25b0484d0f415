#include "rpc/peer.h"

#include <gtest/gtest.h>

#include "base/limits.h"
#include "rpc/test_server.h"

namespace tierswap {
namespace {

struct Calling : TestServer {
  Calling() : TestServer([](const std::string& name, const pb::Request&) { return name; }) {
    EXPECT_TRUE(call());
  }

  Result<> call(Duration timeout = 5s) { return outcome(world.run(peer->call({}, timeout))); }

  std::optional<Peer> peer{std::in_place, caller.process, caller.port, "pool/0", "there"};
};

TEST_F(Calling, EachEndKnowsTheOtherByItsCertificate) {
  EXPECT_EQ(world.run(peer->call({}, 1s)).data(), "host/0");
  peer.emplace(caller.process, caller.port, "pool/1", "there");
  EXPECT_TRUE(failed_with(call(), Code::unreachable));
  EXPECT_EQ(handled, 2);
}

TEST_F(Calling, APausedNodeIsNoticedSoonAndKeepsItsCalls) {
  callee.process.pause();
  auto reply = peer->call({}, 60s);
  world.run_for(300ms);
  EXPECT_FALSE(peer->responsive());
  world.run_for(5s);
  callee.process.resume();
  EXPECT_TRUE(outcome(world.run(std::move(reply))));
  world.run_for(5s);
  EXPECT_TRUE(peer->responsive());
  EXPECT_EQ(peer->connections(), 1);
}

TEST_F(Calling, AnUnknownFieldIsIgnoredAndAnUnknownRequestRefused) {
  pb::Request later;
  pb::Request::GetReflection()->MutableUnknownFields(&later)->AddLengthDelimited(9999, "new");
  const Result<> refused = outcome(world.run(peer->call(later, 1s)));
  EXPECT_TRUE(failed_with(refused, Code::invalid));
  later.mutable_status();
  EXPECT_TRUE(outcome(world.run(peer->call(later, 1s))));
  EXPECT_EQ(peer->connections(), 1);
}

TEST_F(Calling, WhatCouldNotBeRelayedOrAnsweredIsAnErrorThatKeepsTheConnection) {
  pb::Request largest;
  largest.mutable_put_segment()->set_data(Bytes(kMaxMessageBytes - 32, 0));
  EXPECT_TRUE(failed_with(outcome(world.run(peer->call(largest, 60s))), Code::invalid));
  answer = [](const std::string&, const pb::Request&) { return Bytes(kMaxMessageBytes, 0); };
  EXPECT_TRUE(failed_with(call(60s), Code::unreachable));
  EXPECT_EQ(peer->connections(), 1);
}

TEST_F(Calling, ARequestOfMillionsOfEmptyEntriesIsNotParsed) {
  pb::Request swollen;
  for (int i = 0; i < 1'000'000; ++i) swollen.mutable_drop_segments()->add_names();
  const auto before = handled;
  EXPECT_TRUE(failed_with(outcome(world.run(peer->call(swollen, 60s))), Code::unreachable));
  EXPECT_EQ(handled, before);
}

TEST_F(Calling, RequestsInProgressCountByTheMemoryThatTheyTake) {
  work = 3s;
  pb::Request swollen;
  for (int i = 0; i < 400'000; ++i) swollen.mutable_drop_segments()->add_names();
  std::vector<Future<pb::Reply>> replies;
  while (replies.size() < 8) replies.push_back(peer->call(swollen, 60s));
  EXPECT_TRUE(outcome(world.run(std::move(replies.front()))));
  EXPECT_FALSE(outcome(world.run(std::move(replies.back()))));
}

TEST_F(Calling, AnUnknownErrorProvesNothing) {
  for (const uint32_t code : {200, 256 + std::to_underlying(Code::not_found)}) {
    pb::Reply reply;
    reply.set_error_code(code);
    EXPECT_TRUE(failed_with(outcome(reply), Code::unreachable));
  }
}

TEST_F(Calling, SlowWorkIsNotSilence) {
  work = 3s;
  EXPECT_TRUE(failed_with(call(2s), Code::unreachable));
  EXPECT_TRUE(peer->responsive());
}

TEST_F(Calling, ALongRequestOnASlowLinkIsNotSilence) {
  caller.port.sending.bytes_per_second = kMiB;
  pb::Request large;
  large.mutable_put_segment()->set_data(Bytes(4 * kMiB, 'x'));
  auto reply = peer->call(large, 10s);
  for (int look = 0; look < 30; ++look) {
    world.run_for(100ms);
    ASSERT_TRUE(peer->responsive());
  }
  EXPECT_TRUE(outcome(world.run(std::move(reply))));
  EXPECT_EQ(peer->connections(), 1);
}

TEST_F(Calling, NorIsAStallInTheMiddleOfOneUnlessItLasts) {
  caller.port.sending.bytes_per_second = 64 * kKiB;
  pb::Request large;
  large.mutable_put_segment()->set_data(Bytes(4 * kMiB, 'x'));
  auto reply = peer->call_patiently(large, 10s);
  world.run_for(8s);
  callee.process.pause();
  world.run_for(5s);
  EXPECT_TRUE(peer->responsive());
  world.run_for(6s);
  EXPECT_FALSE(peer->responsive());
}

TEST_F(Calling, NorIsASlowReply) {
  callee.port.sending.bytes_per_second = 4;
  auto reply = peer->call({}, 10s);
  world.run_for(1s);
  EXPECT_TRUE(peer->responsive());
  EXPECT_TRUE(outcome(world.run(std::move(reply))));
}

// The server closes a connection on which it has heard nothing for 30 to 60 s.
TEST_F(Calling, AReplyThatCrawlsForMinutesKeepsItsConnection) {
  answer = [](const std::string&, const pb::Request&) { return std::string(kMiB, 'x'); };
  callee.port.sending.bytes_per_second = 4 * kKiB;
  auto crawling = peer->call_patiently({}, 5s);
  world.run_for(200s);
  auto next = peer->call_patiently({}, 5s);
  EXPECT_TRUE(outcome(world.run(std::move(crawling))));
  EXPECT_TRUE(outcome(world.run(std::move(next))));
  EXPECT_EQ(peer->connections(), 1);
}

TEST_F(Calling, APatientCallsTimeRunsFromItsOwnArrival) {
  caller.port.sending.bytes_per_second = kMiB;
  pb::Request large;
  large.mutable_put_segment()->set_data(Bytes(4 * kMiB, 'x'));
  work = 1500ms;
  EXPECT_TRUE(outcome(world.run(peer->call_patiently(large, 2s))));

  work = 1000s;
  const Time began = world.now();
  auto stuck = peer->call_patiently({}, 2s);
  std::ignore = peer->call_patiently(large, 2s);
  EXPECT_FALSE(outcome(world.run(std::move(stuck))));
  EXPECT_LT(world.now() - began, 3s);
}

TEST_F(Calling, ANodeCannotHoldAPatientCallForEver) {
  server.is_passing_on = [] { return true; };
  work = 60s;
  EXPECT_TRUE(outcome(world.run(peer->call_patiently({}, 1s))));
  work = 1000s;
  EXPECT_FALSE(outcome(world.run(peer->call_patiently({}, 1s), 2000s)));
}

TEST_F(Calling, ResumesSoonAfterAPartitionOfAnyLength) {
  for (Duration length = 100ms; length < 100s; length = length * 5 / 4) {
    world.fabric.cut(caller.port, callee.port);
    EXPECT_FALSE(call(length));
    world.fabric.mend_all();
    const Time healed = world.now();
    while (!call()) ASSERT_LT(world.now() - healed, 1500ms);
    EXPECT_LT(world.now() - healed, 1500ms);
  }
}

TEST_F(Calling, AWaiterMayDestroyThePeer) {
  const auto call_and_destroy = [](std::optional<Peer>& peer) -> Task<> {
    co_await peer->call({}, 1s);
    peer.reset();
  };
  Scope scope;
  scope.spawn(call_and_destroy(peer));
  world.run_for(1us);
  EXPECT_TRUE(failed_with(call(), Code::unreachable));
}

TEST_F(Calling, ACallerCannotTieUpUnboundedMemory) {
  work = 10s;
  pb::Request large;
  large.mutable_put_segment()->set_data(Bytes(20 * kMiB, 'x'));
  for (int i = 0; i < 6; ++i) std::ignore = peer->call(large, 1s);
  EXPECT_TRUE(failed_with(outcome(world.run(peer->call(large, 60s))), Code::unreachable));
  EXPECT_EQ(handled, 7);
}

}  // namespace
}  // namespace tierswap
