#include "host/store/local_log.h"

#include "base/rare_path.h"
#include "host/store/tuning.h"
#include "io/salvage.h"

namespace tierswap {
namespace {

// A device may rewrite a whole block of this size to change one sector of it.
constexpr uint32_t kDeviceBlock = 4 * kKiB;

}  // namespace

LocalLog::LocalLog(Machine machine, Journal& journal, Index& index, IndexWriter& index_writer)
    : loop_(machine.loop),
      nvm_(machine.nvm),
      journal_(journal),
      index_(index),
      index_writer_(index_writer),
      random_(machine.loop.random()),
      writers_(machine.loop, [this] { return has_fresh_room(); }),
      no_progress_timer_(machine.loop),
      filled_(machine.loop) {
  index_.on_extent_emptied = [this](ExtentId id) { free_if_closed(id); };
  journal_.on_extents_freed([this] { writers_.check_room(); });
}

void LocalLog::claim_extents(const std::set<ExtentId>& live_again) {
  for (uint32_t number = 0; number < journal_.extent_count(); ++number) {
    const ExtentId id{number};
    if (index_.live_bytes(id) == 0 && !live_again.contains(id)) continue;
    journal_.claim(id);
    ++extents_taken_;
    add_closed({.id = id, .written_bytes = extent_bytes()});
  }
}

bool LocalLog::append(Stream stream, VmState& vm, PageNo page, Version version, ByteView record) {
  if (!make_room(stream, record.size())) return false;
  Extent& extent = heads_[std::to_underlying(stream)]->extent;
  journal_.write(journal_.offset_of(extent.id) + extent.written_bytes, record);
  index_writer_.set_entry(
      vm, page, {version, PageLocation::local(extent.id, extent.written_bytes, record.size())});
  extent.written_bytes += record.size();
  note_record(extent, {vm.id(), page});
  return true;
}

bool LocalLog::make_room(Stream stream, uint32_t length) {
  std::optional<Head>& head = heads_[std::to_underlying(stream)];
  // Rewriting a sector of an earlier commit would put acknowledged records at risk.
  if (head && std::exchange(head->commit, journal_.commits_begun()) != journal_.commits_begun()) {
    head->extent.written_bytes = round_up(head->extent.written_bytes, kSectorSize);
  }
  if (head && head->seek_room(length)) return true;

  if (head) scope_.spawn(close(std::exchange(head, std::nullopt)->extent));
  filled_.notify();
  if (stream == Stream::fresh && is_down_to_reserve()) return false;
  head = open_extent();
  if (!head) return false;
  head->commit = journal_.commits_begun();
  if (stream == Stream::fresh) no_progress_timer_.note_progress();
  return head->seek_room(length);
}

std::optional<LocalLog::Head> LocalLog::open_extent() {
  if (!reusable_.empty()) {
    Head head = std::move(reusable_.back());
    reusable_.pop_back();
    reusable_bytes_ -= head.room_bytes();
    return head;
  }
  const auto id = journal_.allocate();
  if (!id) return {};
  ++extents_taken_;
  return Head{.extent = {.id = *id}, .gaps = {{0, extent_bytes()}}};
}

bool LocalLog::Head::seek_room(uint32_t length) {
  for (; !gaps.empty(); gaps.pop_front()) {
    const Gap gap = gaps.front();
    if (extent.written_bytes < gap.begin) {
      extent.skipped_bytes += gap.begin - std::exchange(extent.written_bytes, gap.begin);
    }
    if (extent.written_bytes + length <= gap.end) return true;
  }
  return false;
}

uint32_t LocalLog::Head::room_bytes() const {
  uint32_t bytes = 0;
  for (const Gap gap : gaps) bytes += gap.end - gap.begin;
  return bytes;
}

Task<bool> LocalLog::reuse_around(ExtentId id, std::vector<PageLocation> damaged) {
  Head head{.extent = {.id = id}};
  uint32_t begin = 0;
  const auto end_gap = [&](uint32_t end) {
    if (end >= begin + kMaxRecordBytes) head.gaps.push_back({begin, end});
  };
  std::ranges::sort(damaged, {}, &PageLocation::offset);
  for (const PageLocation location : damaged) {
    end_gap(location.offset() / kDeviceBlock * kDeviceBlock);
    begin = round_up(location.offset() + location.length(), kDeviceBlock);
  }
  end_gap(extent_bytes());
  if (head.gaps.empty()) co_return false;

  rare_path<"host: an extent is reused around its damaged records">();
  remove_closed(id);
  // A replay checks the last commit's data, which may lie in these gaps. So, as for an extent that
  // is released, another commit comes first.
  index_writer_.append({});
  co_await journal_.durable();
  reusable_bytes_ += head.room_bytes();
  reusable_.push_back(std::move(head));
  writers_.check_room();
  co_return true;
}

uint32_t LocalLog::available_extents() const {
  return journal_.free_extents() + reusable_bytes_ / extent_bytes();
}

void LocalLog::note_record(Extent& extent, PageRef page) {
  const uint32_t position = random_() % ++extent.records;
  if (extent.sample.size() < tuning::kExtentSamplePages) {
    extent.sample.push_back(page);
  } else if (position < tuning::kExtentSamplePages) {
    extent.sample[position] = page;
  }
}

bool LocalLog::has_fresh_room() const {
  return heads_[std::to_underlying(Stream::fresh)] || !is_down_to_reserve();
}

bool LocalLog::is_down_to_reserve() const {
  return available_extents() <= tuning::kCleanerReserveExtents;
}

Task<bool> LocalLog::wait_for_room(VmId vm, Deadline timeout) {
  rare_path<"host: a swap-out waits for room">();
  const Time end = no_progress_timer_.earliest_end(timeout);
  if (loop_.now() >= end) co_return false;
  co_await writers_.wait(vm, timeout.began, end);
  co_return true;
}

Task<> LocalLog::close(Extent extent) {
  co_await journal_.durable();
  const ExtentId id = extent.id;
  add_closed(std::move(extent));
  if (index_.live_bytes(id) == 0) free_if_closed(id);
}

void LocalLog::add_closed(Extent extent) {
  extent.close_sequence = next_close_sequence_++;
  positions_[extent.id] = closed_.size();
  closed_.push_back(std::move(extent));
}

void LocalLog::remove_closed(ExtentId id) {
  const auto found = positions_.find(id);
  positions_.at(closed_.back().id) = found->second;
  std::swap(closed_[found->second], closed_.back());
  closed_.pop_back();
  positions_.erase(found);
}

void LocalLog::free_if_closed(ExtentId id) {
  if (!is_closed(id)) return;
  remove_closed(id);
  journal_.release(id);
  --extents_taken_;
}

Future<Result<Bytes>> LocalLog::read(PageLocation location) {
  return nvm_.read(offset_of(location), location.length());
}

Task<Bytes> LocalLog::read(ExtentId extent) {
  co_return (co_await salvage(nvm_, journal_.offset_of(extent), extent_bytes())).bytes;
}

uint64_t LocalLog::capacity_bytes() const {
  const uint32_t extents = std::max(journal_.data_extents(), tuning::kCleanerReserveExtents + 1);
  return uint64_t{extents - tuning::kCleanerReserveExtents} * extent_bytes();
}

uint64_t LocalLog::room_bytes() const {
  return std::max(capacity_bytes(), uint64_t{extents_taken_} * extent_bytes());
}

double LocalLog::occupancy() const {
  return static_cast<double>(index_.local_live_bytes()) / static_cast<double>(capacity_bytes());
}

uint32_t LocalLog::free_extent_deficit() const {
  const uint32_t wanted = tuning::kCleanerReserveExtents +
                          std::max(tuning::kMinHeadroomExtents,
                                   journal_.data_extents() / tuning::kExtentsPerHeadroomExtent);
  return wanted - std::min(wanted, available_extents());
}

}  // namespace tierswap
