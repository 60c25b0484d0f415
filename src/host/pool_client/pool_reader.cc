#include "host/pool_client/pool_reader.h"

#include <algorithm>

#include "base/rare_path.h"
#include "format/serial.h"

namespace tierswap {
namespace {

constexpr Duration kRetryPause = 100ms;
constexpr Duration kCallTimeout = 5s;
// A copy that repair is moving can be missed at both ends, but not time after time.
constexpr int kDenialsToBelieve = 3;
// A disk that fails to read may only be in passing trouble, so it is asked for about 2 s.
constexpr int kFailedReadsInDenial = 7;
constexpr int kDoubtToBelieve = kDenialsToBelieve * kFailedReadsInDenial;

Task<> report_suspect(PoolLinks& links, Link link, Serial name) {
  pb::Request request;
  *request.mutable_suspect_segments()->add_names() = encode(name);
  co_await links.call(link, &PoolLink::writes, std::move(request), kCallTimeout);
}

}  // namespace

struct PoolReader::Search {
  Wanted wanted;
  Signal news;
  bool found = false;
  std::map<PoolNodeId, int> doubts;  // For each node being asked, in failed reads in a row.
  Scope askers;
};

Task<Result<>> PoolReader::read(Wanted wanted, Time deadline) {
  const Serial name = wanted.segment;
  Search search{std::move(wanted), Signal(loop_)};
  for (const Link& holder : likely_holders(name)) {
    ask(search, holder);
    co_await search.news.wait(std::min(deadline, loop_.now() + patience_.get()));
    if (search.found) co_return {};
    rare_path<"host: a pool read tries another copy">();
  }
  while (!search.found) {
    if (!segments_.find(name)) co_return fail(Code::not_found);
    if (loop_.now() >= deadline) co_return fail(Code::unreachable, "the pool does not answer");
    for (const Link& link : links_.all()) ask(search, link);
    co_await search.news.wait_for(kRetryPause);
    if (co_await is_gone(search)) co_return fail(Code::lost, "no pool node has the page");
  }
  co_return {};
}

bool PoolReader::is_reachable(const Segment& segment) const {
  // A holder that has left will never answer, and must not keep the page cut off for ever.
  if (std::ranges::none_of(segment.holders,
                           [&](PoolNodeId id) { return links_.find(id) != nullptr; })) {
    return std::ranges::any_of(links_.all(), [](auto& link) { return link->reads.responsive(); });
  }
  return std::ranges::any_of(segment.holders, [&](PoolNodeId id) {
    const Link link = links_.find(id);
    return link && link->reads.responsive();
  });
}

std::vector<Link> PoolReader::likely_holders(Serial name) {
  std::vector<Link> holders;
  if (const Segment* segment = segments_.find(name)) {
    for (const PoolNodeId id : segment->holders) {
      const Link link = links_.find(id);
      if (link && link->reads.responsive()) holders.push_back(link);
    }
  }
  return holders;
}

void PoolReader::ask(Search& search, const Link& link) {
  if (search.doubts.emplace(link->id(), 0).second) search.askers.spawn(keep_asking(search, link));
}

Task<> PoolReader::keep_asking(Search& search, Link link) {
  pb::Request request;
  auto& read = *request.mutable_read_segment();
  *read.mutable_name() = encode(search.wanted.segment);
  read.set_offset(search.wanted.offset);
  read.set_length(search.wanted.length);
  const auto lane = read.length() <= kMaxRecordBytes ? &PoolLink::reads : &PoolLink::writes;

  for (const PoolNodeId id = link->id(); link && !search.found; link = links_.find(id)) {
    const Time asked = loop_.now();
    const pb::Reply reply = co_await links_.call(link, lane, request, kCallTimeout);
    if (lane == &PoolLink::reads && outcome(reply)) patience_.note_answer(loop_.now() - asked);
    search.found = search.found || verify(search, link, reply);
    search.news.notify();
    if (!search.found) co_await loop_.sleep(loop_.jitter(kRetryPause));
  }
}

bool PoolReader::verify(Search& search, const Link& link, const pb::Reply& reply) {
  const Result<> answered = outcome(reply);
  int& doubt = search.doubts[link->id()];
  if (answered || failed_with(answered, Code::not_found)) {
    doubt += kFailedReadsInDenial;
  } else {
    doubt = failed_with(answered, Code::corrupt) ? doubt + 1 : 0;
  }
  if (!answered) return false;
  if (reply.data().size() == search.wanted.length && search.wanted.accept(reply.data()))
    return true;

  rare_path<"host: a pool node returns wrong bytes">();
  ++stats_.corrupt_reads;
  if (doubt < 2 * kFailedReadsInDenial)
    scope_.spawn(report_suspect(links_, link, search.wanted.segment));
  return false;
}

// A member that this shard has not heard of may hold the last copy, so the registry has a say too.
Task<bool> PoolReader::is_gone(Search& search) {
  const auto all_deny = [&] {
    return !search.found && std::ranges::all_of(links_.all(), [&](const Link& link) {
      const auto asked = search.doubts.find(link->id());
      return asked != search.doubts.end() && asked->second >= kDoubtToBelieve;
    });
  };
  co_return all_deny() && co_await links_.refresh() && all_deny();
}

}  // namespace tierswap
