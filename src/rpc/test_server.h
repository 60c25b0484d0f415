// For tests: a simulated server, and a machine from which to call it.
#pragma once

#include <gtest/gtest.h>

#include "rpc/server.h"
#include "sim/computer.h"

namespace tierswap {

// The server listens at "there". It takes `work` to answer, with the data that `answer` gives.
struct TestServer : testing::Test {
  using Answer = std::function<std::string(const std::string& caller, const pb::Request&)>;

  explicit TestServer(Answer answer) : answer(std::move(answer)) {
    EXPECT_TRUE(server.listen("there"));
  }

  Task<pb::Reply> handle(std::string caller, pb::Request request) {
    ++handled;
    co_await callee.process.sleep(work);
    pb::Reply reply;
    reply.set_data(answer(caller, request));
    co_return reply;
  }

  Answer answer;
  sim::World world;
  sim::Computer caller{world, "host/0"};
  sim::Computer callee{world, "pool/0"};
  Duration work{};
  int handled = 0;
  Server server{callee.process, callee.port, std::bind_front(&TestServer::handle, this)};
};

}  // namespace tierswap
