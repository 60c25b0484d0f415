#include "etcd/read_batcher.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "etcd/tuning.h"

namespace tierswap {
namespace {

constexpr unsigned kHttpOk = 200;
constexpr unsigned kHttpBadGateway = 502;

std::string transaction_of(const auto& requests) {
  return fmt::format(R"({{"success":[{{"request_range":{}}}]}})",
                     fmt::join(requests, R"(},{"request_range":)"));
}

// The gateway writes keys and values in base64, so braces show the structure. Each
// part gets the header of the whole, since its own names no member.
std::vector<std::string> answers_in(std::string_view whole) {
  constexpr std::string_view kOpening = R"({"response_range":{"header":{)";
  const std::string_view header = whole.substr(0, whole.find('}') + 1);
  std::vector<std::string> answers;
  for (size_t at = whole.find(kOpening); at != std::string_view::npos;) {
    const size_t begin = whole.find('}', at) + 1;
    at = whole.find(kOpening, at + 1);
    // A part ends with "}," or, if it is the last, with "}]".
    const size_t end = std::min(at - 2, whole.rfind("}]"));
    if (begin > end || end > whole.size()) return {};
    answers.push_back(std::string(header).append(whole.substr(begin, end - begin)));
  }
  return answers;
}

}  // namespace

Future<HttpAnswer> ReadBatcher::read(const EtcdRead& keys, uint64_t revision) {
  nlohmann::json json = keys.to_json();
  json["revision"] = revision;
  const std::string request = json.dump();
  // A revision that etcd lacks fails the whole call, and must not fail reads of the newest.
  const std::string name = keys.is_prefix ? request : revision == 0 ? "newest" : "earlier";
  const auto [entry, is_new] = lanes_.try_emplace(name);
  Lane& lane = entry->second;
  if (lane.empty() || lane.back().readers.size() == tuning::kEtcdMaxReadsPerBatch ||
      lane.back().bytes > tuning::kEtcdMaxReadBatchBytes)
    lane.emplace_back();
  std::vector<Promise<HttpAnswer>>& readers = lane.back().readers[request];
  if (readers.empty()) lane.back().bytes += request.size();
  Future<HttpAnswer> answer = readers.emplace_back().future();
  if (is_new) scope_.spawn(serve(name, keys.is_prefix));
  return answer;
}

// The pause lets the callers that one answer has woken go on together.
Task<> ReadBatcher::serve(std::string name, bool is_list) {
  for (Lane& lane = lanes_.at(name); !lane.empty();) {
    co_await loop_.yield();
    const Promise<> ended;
    for (Batch& batch : std::exchange(lane, {}))
      scope_.spawn(call(is_list, std::move(batch), ended));
    const TimerId late =
        loop_.at(loop_.now() + tuning::kEtcdReadBatchPatience, [ended] { ended.set(); });
    co_await ended.future();
    loop_.cancel(late);
  }
  lanes_.erase(name);
}

Task<> ReadBatcher::call(bool is_list, Batch batch, Promise<> ended) {
  HttpAnswer whole =
      co_await (is_list ? post_("/v3/kv/range", batch.readers.begin()->first)
                        : post_("/v3/kv/txn", transaction_of(batch.readers | std::views::keys)));
  std::vector<std::string> parts;
  if (whole.status == kHttpOk) {
    std::erase(whole.body, ' ');  // Some builds of etcd 3.5 write one after each comma.
    parts = is_list ? std::vector{std::move(whole.body)} : answers_in(whole.body);
    if (parts.size() != batch.readers.size())
      whole = {.status = kHttpBadGateway, .body = "etcd's answer does not match its request"};
  }
  for (size_t part = 0; const auto& readers : batch.readers | std::views::values) {
    if (whole.status == kHttpOk) whole.body = std::move(parts[part++]);
    for (const Promise<HttpAnswer>& reader : readers) reader.set(whole);
  }
  ended.set();
}

}  // namespace tierswap
