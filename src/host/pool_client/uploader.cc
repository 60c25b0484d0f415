#include "host/pool_client/uploader.h"

#include <algorithm>

#include "base/rare_path.h"
#include "format/checksum.h"
#include "format/segment.h"
#include "format/serial.h"
#include "host/pool_client/pair_put.h"
#include "host/pool_client/reply_unless.h"
#include "host/pool_client/tuning.h"

namespace tierswap {
namespace {

std::unexpected<Error> holder_is_away() {
  return fail(Code::unreachable, "a holder of the segment does not respond");
}

}  // namespace

// Shared with the attempts, because one that loses may end after upload() has returned.
struct Uploader::Upload {
  Upload(Loop& loop, bool frees_space) : frees_space(frees_space), changed(loop) {}

  size_t responsive_attempts() const {
    return std::ranges::count_if(under_way, [](const auto& nodes) {
      return nodes.first->writes.responsive() && nodes.second->writes.responsive();
    });
  }

  const bool frees_space;
  Signal changed;
  uint32_t attempts = 0;
  std::list<std::pair<Link, Link>> under_way;
  Result<Segment> result = fail(Code::unreachable, "fewer than two pool nodes respond");
  bool is_over = false;
};

// A compaction does not queue behind demotions, which may need the room that it frees.
Task<Result<Segment>> Uploader::upload(const std::vector<ByteView>& records, bool frees_space) {
  if (frees_space) return store(records, frees_space);
  uint64_t bytes = 0;
  for (const ByteView record : records) bytes += record.size();
  return window_.run(bytes, store(records, frees_space));
}

Task<Result<Segment>> Uploader::store(const std::vector<ByteView>& records, bool frees_space) {
  const auto upload = std::make_shared<Upload>(loop_, frees_space);
  if (hedge_debt_ > 0) --hedge_debt_;
  for (Time began; !upload->result && links_.writable().size() >= 2;) {
    const bool late = loop_.now() >= began + hedge_delay_.get() && may_hedge();
    const bool may_try = upload->attempts < tuning::kMaxUploadAttempts &&
                         (frees_space || !room_.reserves_are_owed());
    if (may_try && upload->responsive_attempts() < (late ? 2 : 1)) {
      if (upload->responsive_attempts() > 0) hedge_debt_ += tuning::kUploadsPerHedge;
      // A name is never tried twice, so a late copy of a failed attempt is plain garbage.
      const Segment segment{.name = {links_.epoch(), next_count_++},
                            .slots = static_cast<uint32_t>(records.size()),
                            .seen_at = loop_.now()};
      unsettled_.insert(segment.name);
      pb::PutSegment put;
      co_await loop_.offload([&] {
        put.set_data(encode_segment(links_.slot_key(), segment.name, records));
        put.set_checksum(checksum(put.data()));
      });
      const std::optional<Route> route = co_await await_permit(*upload, put.data().size());
      if (!route) {
        settle(segment.name);
        continue;
      }
      scope_.spawn(attempt(upload, segment, std::move(put), *route));
      began = loop_.now();
    } else if (upload->responsive_attempts() == 0) {
      if (upload->attempts < tuning::kMaxUploadAttempts)
        upload->result = fail(Code::no_space, "the pool's last room is kept for compaction");
      break;
    }
    co_await upload->changed.wait_for(std::min(hedge_delay_.get(), tuning::kUploadCheckInterval));
  }
  upload->is_over = true;
  if (failed_with(upload->result, Code::no_space)) {
    if (!room_.is_full()) credit_.note_starved();
    room_.note_refusal();
  }
  co_return upload->result;
}

bool Uploader::may_hedge() const {
  return links_.writable().size() > 2 && !is_pool_busy() &&
         hedge_debt_ <= (tuning::kMaxHedgeBurst - 1) * tuning::kUploadsPerHedge;
}

// Returns nothing if the attempt is no longer wanted, or no longer possible.
Task<std::optional<Uploader::Route>> Uploader::await_permit(const Upload& upload, uint64_t bytes) {
  for (;;) {
    co_await permits_.await_turn();
    if (upload.result || links_.writable().size() < 2 ||
        (!upload.frees_space && room_.reserves_are_owed()))
      co_return std::nullopt;
    Claim claim = upload.frees_space ? Claim::compaction : Claim::own_room;
    if (!upload.frees_space && needs_last_resort(bytes)) claim = Claim::last_resort;
    const std::vector<Link> nodes = choose_nodes(upload, bytes, claim);
    const std::optional<Permit> permit =
        co_await permits_.request(nodes[0], {nodes.begin() + 1, nodes.end()}, bytes);
    if (permit) co_return Route{*permit, claim};
  }
}

// The first node, and then its possible partners. There is a choice only while room is plentiful.
std::vector<Link> Uploader::choose_nodes(const Upload& upload, uint64_t bytes, Claim claim) {
  std::vector<Link> nodes = best_first(bytes, claim, failed_with(upload.result, Code::no_space));
  // In a tight pool a compaction goes to the nodes with most reserve left. Otherwise one node's
  // reserve could run out while the space came free on others.
  if (upload.attempts == 0 && upload.frees_space && room_.is_tight()) {
    std::ranges::sort(nodes, std::greater(), [](const Link& link) {
      return std::pair(link->credit.compaction_room_bytes(), link->id());
    });
  }
  const auto is_unfit = [&, is_tight = room_.is_tight()](const Link& link) {
    return is_tight || lateness_of(*link) > 0s ||
           (link->credit.is_slow() && !nodes[1]->credit.is_slow()) ||
           link->credit.room_bytes() < std::max(nodes[1]->credit.room_bytes() / 2, 2 * bytes);
  };
  nodes.erase(std::remove_if(nodes.begin() + 2, nodes.end(), is_unfit), nodes.end());
  return nodes;
}

// Requests for permits find a node silent before any upload does. In a busy pool they also find
// the slow ones, whereas an upload that hangs would keep a healthy partner out too.
Duration Uploader::lateness_of(const PoolLink& link) const {
  if (!link.reads.responsive()) return Duration::max();
  if (is_pool_busy()) return 0s;
  const Duration awaited = link.uploads > 0 ? loop_.now() - link.awaited_since : 0s;
  return std::max<Duration>(awaited - hedge_delay_.get(), 0s);
}

Task<> Uploader::attempt(std::shared_ptr<Upload> upload, Segment segment, pb::PutSegment contents,
                         Route route) {
  segment.bytes = contents.data().size();
  ++upload->attempts;
  if (!upload->under_way.empty()) rare_path<"host: a late upload is hedged">();
  const auto& [primary, partner] = route.permit.nodes;
  const auto pair = upload->under_way.emplace(upload->under_way.end(), primary, partner);
  const Result<> stored = co_await put(route, segment, std::move(contents));
  upload->under_way.erase(pair);
  upload->changed.notify();
  if (!upload->is_over) {
    upload->result = stored ? Result<Segment>(segment) : fail(stored);
    upload->is_over = stored.has_value();
    if (stored) co_return;
  }
  rare_path<"host: an upload is abandoned">();
  settle(segment.name);
  drop({segment.name});
  // The reply brought the first node's figures, but the second may be the one without room.
  if (failed_with(stored, Code::no_space)) credit_.note_refusal(*partner, segment.bytes);
}

// A shard that is within its reservation finds no room if the pool has lost a node, or if another
// shard has had to use its reservation. It may then use the others' reservations in turn. Garbage
// counts, so that it is compacted first, unless a holder is away and that has to wait for repair.
bool Uploader::needs_last_resort(uint64_t bytes) const {
  const uint64_t block = room_.block_bytes();
  uint64_t stored = segments_.bytes() + segments_.count() * block / 2;
  const auto has_room = [&](const Link& link) {
    return link->credit.room_bytes() >= round_up(bytes, block);
  };
  const uint64_t guaranteed = credit_.guaranteed_bytes();
  if (segments_.live_bytes() > guaranteed ||
      std::ranges::count_if(links_.writable(), has_room) >= 2)
    return false;
  for (const auto& [name, handle] : segments_.by_name()) {
    if (stored + bytes <= guaranteed) break;
    const Segment& segment = segments_.at(handle);
    if (room_.writable_among(segment.holders) < 2)
      stored -= segment.bytes - summary_bytes(segment.slots) - segment.live_bytes;
  }
  return stored + bytes <= guaranteed;
}

// Nodes that are late come last, before them those without room, and before those the ones that
// have a slow disk or have just been too busy. A segment needs two nodes, so room beyond what all
// the others have could never be used. A node that comes near that is part of every pair. Next come
// nodes with credit, then idle ones, and then a draw weighted by their unused credit.
//
// After a refusal, nodes without room come last of all. A late node may be healthy, and only be
// waiting for a partner that hangs.
std::vector<Link> Uploader::best_first(uint64_t bytes, Claim claim, bool was_refused) {
  const auto room_on = [claim](const Link& link) {
    const pb::Credit& credit = link->credit;
    return claim == Claim::last_resort ? credit.last_resort_room_bytes() : credit.room_bytes();
  };
  const uint64_t space = round_up(bytes, room_.block_bytes());
  std::multimap<std::tuple<bool, Duration, bool, bool, Time, bool, bool, uint32_t, double>, Link>
      ranked;
  uint64_t all_room = 0;
  for (const Link& link : links_.writable()) all_room += room_on(link);
  for (const Link& link : links_.writable()) {
    const uint64_t granted = link->credit.granted_bytes();
    const uint64_t unused = granted - std::min(granted, link->credit.used_bytes());
    const double draw =
        static_cast<double>(loop_.random() % 1024) / static_cast<double>(unused + 1);
    const bool roomiest = 5 * room_on(link) > 2 * all_room;
    const Duration late = lateness_of(*link);
    const bool is_full = room_on(link) < space;
    ranked.emplace(std::tuple(was_refused && is_full, late, is_full, link->credit.is_slow(),
                              permits_.last_failure_on(link->id()), !roomiest, unused < bytes,
                              link->uploads, draw),
                   link);
  }
  std::vector<Link> nodes;
  for (const auto& [rank, link] : ranked) nodes.push_back(link);
  return nodes;
}

Task<Result<>> Uploader::put(Route route, Segment& segment, pb::PutSegment contents) {
  const auto& [permit, claim] = route;
  const auto& [primary, partner] = permit.nodes;
  segment.holders = {primary->id(), partner->id()};
  pb::Request request;
  auto& put = *request.mutable_put_segment() = std::move(contents);
  *put.mutable_name() = encode(segment.name);
  put.set_slots(segment.slots);
  put.set_partner(partner->member.id());
  put.set_frees_space(claim == Claim::compaction);
  put.set_last_resort(claim == Claim::last_resort);

  credit_.note_upload(segment.bytes);
  const uint64_t space = round_up(segment.bytes, room_.block_bytes());
  const Time start = loop_.now();
  for (const Link& link : {primary, partner}) {
    if (link->uploads++ == 0) link->awaited_since = start;
  }
  primary->upload_bytes += 2 * space;
  const pb::Reply reply = co_await put_on_pair(loop_, links_, permits_, permit, std::move(request),
                                               tuning::kPoolWriteTimeout);
  const Result<> stored = outcome(reply);
  if (stored) hedge_delay_.note_answer(loop_.now() - start);
  primary->upload_bytes -= 2 * space;
  for (const Link& link : {primary, partner}) {
    --link->uploads;
    if (stored) link->awaited_since = loop_.now();
  }
  // Only the primary answers a relayed put, so the partner's figure is an estimate until it next
  // does.
  if (pb::Credit& credit = partner->credit; stored && !reply.has_relay()) {
    credit.set_used_bytes(credit.used_bytes() + space);
    const auto less_space = [space](uint64_t room) { return room - std::min(space, room); };
    credit.set_room_bytes(less_space(credit.room_bytes()));
    credit.set_last_resort_room_bytes(less_space(credit.last_resort_room_bytes()));
    credit.set_compaction_room_bytes(less_space(credit.compaction_room_bytes()));
  }
  co_return stored;
}

// It cannot be hedged, since only these nodes have the segment. So it is given up as soon as it is
// later than an upload would be, and its records go into a new segment.
Task<Result<Serial>> Uploader::refill(const Segment& segment, pb::RefillSegment refill,
                                      SummaryDigests summaries) {
  std::vector<Link> nodes;
  for (const Link& link : links_.writable()) {
    if (std::ranges::count(segment.holders, link->id()) > 0) nodes.push_back(link);
  }
  if (nodes.size() < 2) co_return holder_is_away();
  const size_t first = loop_.random() % 2;
  const auto is_in_vain = [&] {
    return room_.has_quicker_room(segment.holders, segment.bytes) ||
           links_.is_silent_beside_others(*nodes[0]) || links_.is_silent_beside_others(*nodes[1]);
  };
  do {
    co_await permits_.await_turn();
    if (!nodes[0]->takes_writes() || !nodes[1]->takes_writes() || is_in_vain())
      co_return holder_is_away();
  } while (!co_await permits_.request(nodes[first], {nodes[1 - first]}, refill.data().size()));
  const Serial generation{links_.epoch(), (next_count_ += 2) - 1};
  *refill.mutable_name() = encode(segment.name);
  *refill.mutable_generation() = encode(generation);
  refill.set_generation_signature(
      sign_generation(links_.signer(), segment.name, generation, summaries));
  refill.set_checksum(checksum(refill.data()));
  refill.set_partner(nodes[1 - first]->member.id());
  pb::Request request;
  *request.mutable_refill_segment() = std::move(refill);

  const Time start = loop_.now();
  const Duration timeout = refill_timeout_.get();
  // The call itself waits for as long as a slow disk makes progress.
  const pb::Reply reply = co_await reply_unless(
      loop_, scope_, links_.call_pair(nodes[first], nodes[1 - first], std::move(request), timeout),
      is_in_vain);
  if (!is_in_vain()) refill_timeout_.note_answer(std::min(loop_.now() - start, timeout));
  if (const Result<> refilled = outcome(reply); !refilled) co_return fail(refilled);
  co_return generation;
}

Serial Uploader::horizon() const {
  return unsettled_.empty() ? Serial{links_.epoch(), next_count_} : *unsettled_.begin();
}

// Repair may have put a copy anywhere. A node that misses this is reconciled when it returns.
void Uploader::drop(const std::vector<Serial>& names, std::optional<Serial> up_to_generation) {
  for (auto next = names.begin(); next != names.end();) {
    pb::Request request;
    pb::DropSegments& drop = *request.mutable_drop_segments();
    while (next != names.end() && drop.names_size() < tuning::kMaxNamesPerDrop)
      *drop.add_names() = encode(*next++);
    if (up_to_generation) *drop.mutable_up_to_generation() = encode(*up_to_generation);
    for (const Link& link : links_.all()) {
      if (link->writes.responsive()) scope_.spawn(drop_on(link, request));
    }
  }
}

Task<> Uploader::drop_on(Link link, pb::Request request) {
  co_await links_.call(link, &PoolLink::writes, std::move(request), tuning::kDropTimeout);
}

}  // namespace tierswap
