#include "etcd/read_batcher.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "etcd/tuning.h"
#include "sim/world.h"

namespace tierswap {
namespace {

using nlohmann::json;

constexpr auto kHeader = R"({"header":{"member_id":"7","revision":"9"})";

class BatchedReads : public testing::Test {
 protected:
  struct Call {
    json request;
    Promise<HttpAnswer> answer;
  };

  // The answer will be the next of `answers`.
  void read(EtcdRead keys, uint64_t revision = 0) {
    const auto keep = [](Future<HttpAnswer> coming, HttpAnswer& answer) -> Task<> {
      answer = co_await coming;
    };
    scope_.spawn(keep(batcher_.read(keys, revision), answers.emplace_back()));
  }

  void pass(Duration time = 1ms) { world_.run_for(time); }

  // As etcd would if each key held its own name, but for "absent".
  void answer(size_t number) {
    std::vector<std::string> parts;
    for (const json& one : calls.at(number).request["success"]) {
      const std::string key = etcd_bytes_at(one, "/request_range/key").value_or("");
      parts.push_back(R"({"response_range":{"header":{"revision":"9"})" + pairs_of(key) + "}}");
    }
    calls[number].answer.set({.status = 200,
                              .body = fmt::format(R"({},"succeeded":true,"responses":[{}]}})",
                                                  kHeader, fmt::join(parts, ", "))});
  }

  static std::string pairs_of(const std::string& key) {
    return key == "absent" ? "" : fmt::format(R"(,"kvs":[{{"key":"{}"}}],"count":"1")", key);
  }
  static std::string answer_to(const std::string& key) { return kHeader + pairs_of(key) + "}"; }

  std::deque<Call> calls;
  std::deque<HttpAnswer> answers;

 private:
  sim::World world_{1};
  ReadBatcher batcher_{world_.loop, [this](const std::string& /*path*/, const std::string& body) {
                         return calls.emplace_back(json::parse(body)).answer.future();
                       }};
  Scope scope_;
};

TEST_F(BatchedReads, ShareACallAndGetTheirOwnAnswers) {
  const std::vector<std::string> keys = {"z", "absent", "a", "z"};
  for (const std::string& key : keys) read({key});
  pass();
  ASSERT_EQ(calls.size(), 1);
  EXPECT_EQ(calls[0].request["success"].size(), 3);
  answer(0);
  for (size_t i = 0; i < keys.size(); ++i) EXPECT_EQ(answers[i].body, answer_to(keys[i]));
}

TEST_F(BatchedReads, NeverTakeTheAnswerOfACallThatBeganBeforeThem) {
  read({"pool/", true});
  pass();
  read({"pool/", true});
  read({"pool/", true});
  pass();
  calls.at(0).answer.set({.status = 200, .body = "old"});
  pass();
  ASSERT_EQ(calls.size(), 2);
  calls[1].answer.set({.status = 200, .body = "new"});
  EXPECT_EQ(answers[0].body + answers[1].body + answers[2].body, "oldnewnew");
}

TEST_F(BatchedReads, GoOnBesideACallThatHangs) {
  read({"a"});
  pass();
  read({"absent"});
  pass(tuning::kEtcdReadBatchPatience);
  answer(1);
  EXPECT_EQ(answers[1].body, answer_to("absent"));
}

TEST_F(BatchedReads, StayWithinEtcdsLimits) {
  for (int key = 0; key < 200; ++key) read({std::to_string(key)});
  for (int key = 0; key < 100; ++key) read({std::string(20'000 + key, 'x')});
  pass();
  for (size_t number = 0; number < calls.size(); ++number) {
    EXPECT_LE(calls[number].request["success"].size(), 128);
    EXPECT_LT(calls[number].request.dump().size(), 1 * kMiB);
    answer(number);
  }
  for (const HttpAnswer& each : answers) EXPECT_EQ(each.status, 200);
}

TEST_F(BatchedReads, OfTheNewestDoNotFailWithAnotherRevision) {
  read({"a"}, 1000);
  read({"a"});
  pass();
  calls.at(0).answer.set({.status = 400, .body = "future revision"});
  answer(1);
  EXPECT_EQ(answers[0].status, 400);
  EXPECT_EQ(answers[1].body, answer_to("a"));
}

TEST_F(BatchedReads, FailIfTheAnswerLacksAPart) {
  read({"a"});
  read({"b"});
  pass();
  calls.at(0).request["success"].erase(0);
  answer(0);
  for (const HttpAnswer& each : answers) EXPECT_EQ(each.status, 502);
}

}  // namespace
}  // namespace tierswap
