#include "host/pager/streamer.h"

#include <bit>
#include <ranges>

#include "host/pager/hot_pages.h"
#include "host/pager/page_versions.h"
#include "host/pager/tuning.h"
#include "io/gather.h"

namespace tierswap {
namespace {

// One more batch may be on its way out.
constexpr uint32_t kBatchesPerWindow = tuning::kLiveStreamBatches + 1;

ByteView zeros(uint32_t pages) {
  // It is never written, so the kernel backs all of it with one page.
  static std::array<char, tuning::kMaxStreamPiecePages * kPageSize> all;
  return {all.data(), pages * kPageSize};
}

}  // namespace

Streamer::Streamer(Loop& loop, WorkerScope& workers, GuestMemory& memory,
                   const MemoryBackend& backend, Frames& frames, const Evictor& evictor,
                   Inbox& inbox, Observer& others,
                   std::function<void(std::span<const PageNo>)> on_left)
    : loop_(loop),
      workers_(workers),
      memory_(memory),
      reader_(backend.direct),
      cache_(backend.cache),
      frames_(frames),
      evictor_(evictor),
      inbox_(inbox),
      others_(others),
      on_left_(std::move(on_left)),
      changed_(loop),
      retired_(loop) {}

uint32_t Streamer::max_window() const {
  const uint32_t batch = std::clamp(frames_.pages() / tuning::kGuestPagesPerStreamBatchPage,
                                    tuning::kMinStreamBatchPages, tuning::kMaxStreamBatchPages);
  return std::min(kBatchesPerWindow * batch, evictor_.max_stream_window());
}

uint32_t Streamer::max_batch() const {
  return std::min<int64_t>(supply_, max_window()) / kBatchesPerWindow;
}

void Streamer::expect_hot(Bytes bitmap) {
  hot_ = std::move(bitmap);
  uint32_t pages = 0;
  for (const char bits : hot_) pages += std::popcount(static_cast<uint8_t>(bits));
  frames_.expect_hot(pages);
}

void Streamer::on_faults(std::span<const Fault> faults, Callback prepare) {
  size_t first_other = 0;
  const auto pass_on_up_to = [&](size_t end) {
    if (first_other < end)
      others_.on_faults(faults.subspan(first_other, end - first_other),
                        std::exchange(prepare, [] {}));
    first_other = end + 1;
  };
  for (size_t i = 0; i < faults.size(); ++i) {
    if (!memory_.is_bulk(faults[i])) continue;
    Fault bulk = faults[i];
    bulk.is_bulk = true;
    inbox_.is_full() ? memory_.wake({bulk.page, 1})
                     : inbox_.post(std::array<Inbox::Report, 1>{bulk}, true);
    pass_on_up_to(i);
  }
  pass_on_up_to(faults.size());
}

// A piece wakes its pages at the end of its installing and of its leaving.
bool Streamer::try_serve(const Fault& fault) {
  if (frames_.state(fault.page) != PageState::streamed)
    return fault.is_bulk && try_serve_bulk(fault);
  Piece& piece = piece_with(fault.page);
  piece.is_awaited |= piece.phase == Piece::Phase::installing;
  if (piece.phase != Piece::Phase::shown) return true;
  fault.kind == Fault::Kind::write_protected ? on_store(piece, fault)
                                             : memory_.wake({fault.page, 1});
  return true;
}

Streamer::Piece& Streamer::piece_with(PageNo streamed) {
  const auto found = std::ranges::find_if(pieces_, [&](const Piece& piece) {
    return piece.phase >= Piece::Phase::installing &&
           std::ranges::binary_search(piece.pages, streamed);
  });
  ensure(found != pieces_.end(), "a streamed page is in a piece");
  return *found;
}

bool Streamer::try_serve_bulk(const Fault& fault) {
  const PageNo page = fault.page;
  if (frames_.state(page) != PageState::absent) return false;
  if (fault.kind != Fault::Kind::read_hole) {
    if (memory_.is_saved(page)) return false;
    is_writing_ = true;
  } else if (memory_.is_saved(page)) {
    is_writing_ = false;
  }
  supply_ = std::max(supply_, frames_.window() + frames_.vacant());
  if (max_batch() == 0) return false;
  for (Piece& piece : pieces_ | std::views::reverse) {
    if (piece.must_leave()) continue;
    const bool may_bring_it = std::ranges::binary_search(piece.pages, page);
    if (!may_bring_it && !std::ranges::binary_search(piece.unread, page)) continue;
    last_fault_ = loop_.now();
    piece.is_awaited |= may_bring_it && piece.phase < Piece::Phase::shown;
    reach(*std::shared_ptr(piece.batch));
    return may_bring_it;
  }
  if (!has_room_for(tuning::kMinStreamBatchPages)) {
    if (frames_.vacant() > 0) return false;
    deferred_.insert(page);
    return true;
  }
  begin_batch(page, tuning::kMinStreamBatchPages);
  return try_serve_bulk(fault);
}

void Streamer::on_store(Piece& piece, const Fault& fault) {
  if (fault.is_bulk && !piece.has_saved_pages) {
    is_writing_ = true;
    piece.open = piece.pages;
    for (const PageRange run : runs_of(piece.open)) memory_.unprotect(run);
    return;
  }
  const auto place = std::ranges::lower_bound(piece.open, fault.page);
  if (place == piece.open.end() || *place != fault.page) piece.open.insert(place, fault.page);
  memory_.set_saved(fault.page, false);
  memory_.unprotect({fault.page, 1});
}

void Streamer::dismiss(PageNo streamed) {
  if (!std::exchange(piece_with(streamed).is_dismissed, true)) retired_.notify();
}

void Streamer::on_frames_vacated() {
  if (in_pieces_ > 0) fit_window();
}

void Streamer::fit_window() {
  const uint32_t before = frames_.window();
  frames_.resize_window(std::max(installed_, std::min(in_pieces_, max_window())));
  if (frames_.window() > before) changed_.notify();
}

// Enough for the batches to double, and to replace those that open pages will keep.
uint32_t Streamer::frames_wanted() const {
  if (in_pieces_ == 0) return 0;
  const int64_t doubled = std::min(2 * in_pieces_, max_window());
  uint32_t pages = std::max<int64_t>(doubled - frames_.window(), 0);
  for (const Piece& piece : pieces_) pages += piece.open.size();
  return pages;
}

// How many of the oldest must be retired for one more of that size.
size_t Streamer::batches_in_the_way(uint32_t size) const {
  uint32_t live = std::min(size, max_batch());
  for (const auto& each : batches_) live += each->size;
  size_t count = 0;
  while (live > tuning::kLiveStreamBatches * max_batch()) live -= batches_[count++]->size;
  return count;
}

bool Streamer::has_room_for(uint32_t size) const {
  const auto in_the_way = batches_ | std::views::take(batches_in_the_way(size));
  return std::ranges::none_of(pieces_, [&](const Piece& piece) {
    return piece.is_awaited && std::ranges::count(in_the_way, piece.batch) > 0;
  });
}

void Streamer::begin_batch(PageNo first, uint32_t size) {
  size = std::min(size, max_batch());
  const auto batch = std::make_shared<Batch>(Batch{.size = size, .end = first});
  const auto limit =
      std::min<uint64_t>(frames_.pages(), uint64_t{first} + tuning::kMaxStreamBatchSpan);
  std::list<Piece> pieces;
  for (uint32_t reads = 0; batch->end < limit && batch->pages < size; ++batch->end) {
    const PageNo page = batch->end;
    if (frames_.state(page) != PageState::absent) continue;
    const bool is_saved = memory_.is_saved(page);
    if (is_saved && is_writing_) continue;
    if (batch->pages < 2 || reads == tuning::kMaxStreamPieceReads ||
        pieces.back().pages.size() == tuning::kMaxStreamPiecePages) {
      pieces.push_back({.batch = batch, .span = {page, 0}, .is_held_back = pieces.empty()});
      reads = 0;
    }
    pieces.back().pages.push_back(page);
    pieces.back().span.count = page + 1 - pieces.back().span.first;
    reads += is_saved;
    ++batch->pages;
  }
  if (pieces.empty()) return;

  const size_t in_the_way = batches_in_the_way(size);
  batches_.push_back(batch);
  if (batches_.size() == 1) tasks_.spawn(expire_loop());
  for (size_t i = 0; i < in_the_way; ++i) retire_oldest();
  in_pieces_ += batch->pages;
  fit_window();
  while (!pieces.empty()) {
    pieces_.splice(pieces_.end(), pieces, pieces.begin());
    tasks_.spawn(stream(std::prev(pieces_.end())));
  }
}

void Streamer::reach(Batch& batch) {
  if (std::exchange(batch.is_reached, true)) return;
  changed_.notify();
  if (has_room_for(2 * batch.size)) begin_batch(batch.end, 2 * batch.size);
}

void Streamer::retire_oldest() {
  batches_.front()->is_retired = true;
  batches_.pop_front();
  changed_.notify();
  retired_.notify();
}

void Streamer::wake_deferred() {
  for (const PageNo page : std::exchange(deferred_, {})) memory_.wake({page, 1});
}

// A hypervisor that has waited in vain for frames faults again, and gets smaller batches.
Task<> Streamer::expire_loop() {
  const auto is_awaited = [](const Piece& piece) {
    return piece.batch->is_reached && piece.phase < Piece::Phase::shown &&
           piece.phase != Piece::Phase::waiting;
  };
  for (Time seen = Time::min();
       std::exchange(seen, last_fault_) != last_fault_ || std::ranges::any_of(pieces_, is_awaited);)
    co_await loop_.sleep(tuning::kStreamIdleTime);
  while (!batches_.empty()) retire_oldest();
  is_writing_ = false;
  supply_ = 0;
}

Task<> Streamer::stream(std::list<Piece>::iterator piece) {
  std::vector<PageCopy> copies = co_await read(*piece);
  piece->phase = Piece::Phase::waiting;
  while (!piece->must_leave() && must_wait(*piece)) co_await changed_.wait();
  take(*piece, copies);
  Result<> installed;
  const auto fill = [&] { installed = install(*piece, std::exchange(copies, {})); };
  if (piece->pages.size() <= 1) {
    fill();
  } else {
    co_await workers_.offload(fill);
  }
  // The guest ends or attaches again, so the piece stays as it is.
  if (!installed) co_return memory_.stop(installed.error());
  piece->phase = Piece::Phase::shown;
  memory_.wake(piece->span);
  if (std::exchange(piece->is_awaited, false)) wake_deferred();

  while (!piece->must_leave()) co_await retired_.wait();
  std::vector<PageNo> changed;
  if (!piece->pages.empty()) changed = co_await leave(*piece);
  pieces_.erase(piece);
  fit_window();
  on_left_(changed);
}

// The pages are still absent, so that the guest never waits for these reads. So they may also
// change.
Task<std::vector<PageCopy>> Streamer::read(const Piece& piece) {
  std::vector<PageCopy> copies;
  for (const PageNo page : piece.pages) {
    if (memory_.is_saved(page)) copies.push_back({.page = page});
  }
  if (copies.empty()) co_return copies;
  co_await workers_.offload([&] {
    read_locally(copies);
    // A record may have just moved. An ordinary fault would find it too, but keep its frame.
    for (PageCopy& copy : copies) {
      if (!copy.contents && copy.tier != Tier::pool) read_locally({&copy, 1});
    }
  });
  if (std::ranges::count(copies, Tier::pool, &PageCopy::tier) > 0)
    co_await read_from_pool(piece, copies);
  co_return copies;
}

void Streamer::read_locally(std::span<PageCopy> copies) const {
  for (PageCopy& copy : copies) copy = reader_.locate(copy.page);
  reader_.read_here(copies, [] {});
}

// No more at a time than one piece can need, or other guests' faults would queue behind thousands
// of reads. Most pieces have only a few, and would each wait a round trip if they took turns.
Task<> Streamer::read_from_pool(const Piece& piece, std::span<PageCopy> copies) {
  auto in_pool =
      copies | std::views::filter([](const PageCopy& copy) { return copy.tier == Tier::pool; });
  const int64_t count = std::ranges::distance(in_pool);
  while (pool_reads_ > 0 && pool_reads_ + count > tuning::kMaxStreamPieceReads)
    co_await changed_.wait();
  if (piece.must_leave()) co_return;
  pool_reads_ += count;
  std::vector<Task<std::optional<PackedPage>>> reads;
  for (const PageCopy& copy : in_pool)
    reads.push_back(cache_.check_pool_copy(copy.page, copy.version));
  std::vector<std::optional<PackedPage>> contents = co_await gather(std::move(reads));
  for (auto next = contents.begin(); PageCopy & copy : in_pool) copy.contents = std::move(*next++);
  pool_reads_ -= count;
  changed_.notify();
}

bool Streamer::must_wait(const Piece& piece) const {
  return (piece.is_held_back && !piece.batch->is_reached) ||
         installed_ + piece.pages.size() > frames_.window();
}

// It leaves the pages, and the copies, that are still absent and as they were read.
void Streamer::take(Piece& piece, std::vector<PageCopy>& copies) {
  std::erase_if(copies, [&](const PageCopy& copy) {
    return !copy.contents || frames_.state(copy.page) != PageState::absent ||
           !memory_.is_saved(copy.page) || !is_expected(memory_, copy.page, copy.version);
  });
  in_pieces_ -= std::erase_if(piece.pages, [&](PageNo page) {
    const bool is_known =
        !memory_.is_saved(page) || std::ranges::binary_search(copies, page, {}, &PageCopy::page);
    if (!is_known) piece.unread.push_back(page);
    return piece.must_leave() || !is_known || !frames_.try_begin_streaming(page);
  });
  piece.phase = Piece::Phase::installing;
  piece.has_saved_pages = !copies.empty();
  if (is_writing_ && !piece.has_saved_pages) piece.open = piece.pages;
  installed_ += piece.pages.size();
  streamed_pages_ += piece.pages.size();
}

Result<> Streamer::install(const Piece& piece, std::span<const PageCopy> copies) const {
  Bytes buffer;
  for (const PageRange run : runs_of(piece.pages)) {
    const std::span stored(std::ranges::lower_bound(copies, run.first, {}, &PageCopy::page),
                           std::ranges::lower_bound(copies, run.end(), {}, &PageCopy::page));
    if (!stored.empty()) buffer.assign(run.count * kPageSize, 0);
    for (const PageCopy& copy : stored) {
      const std::span<char, kPageSize> page(&buffer[(copy.page - run.first) * kPageSize],
                                            kPageSize);
      ensure(copy.contents && unpack(copy.contents->bytes, page), "a packed page unpacks");
    }
    const ByteView contents = stored.empty() ? zeros(run.count) : buffer;
    const Result<> installed = piece.open.empty() ? memory_.install_protected(run.first, contents)
                                                  : memory_.install(run.first, contents);
    if (!installed) return installed;
  }
  return {};
}

// It returns the pages that are resident now, or were opened beside saved ones.
Task<std::vector<PageNo>> Streamer::leave(Piece& piece) {
  piece.phase = Piece::Phase::leaving;
  std::vector<PageNo> staying;
  co_await workers_.offload([&] { staying = discard_unwritten(piece); });
  installed_ -= piece.pages.size();
  in_pieces_ -= piece.pages.size();
  // Zeros come in long stretches, which are cheaper to protect than to compare.
  if (piece.open.size() == tuning::kMaxStreamPiecePages && staying.empty()) is_writing_ = false;
  const std::vector<PageNo> open = std::exchange(piece.open, {});
  for (const PageNo page : std::exchange(piece.pages, {})) {
    if (!std::ranges::binary_search(staying, page)) frames_.end_streaming(page);
  }
  make_resident(staying);
  memory_.wake(piece.span);
  changed_.notify();
  if (!piece.has_saved_pages) co_return staying;
  std::vector<PageNo> changed;
  std::ranges::set_union(staying, open, std::back_inserter(changed));
  co_return changed;
}

// On a worker. It returns the others, in order and unprotected. An open page that was hot on the
// guest's last host stays without being read, since keeping a page is always safe.
std::vector<PageNo> Streamer::discard_unwritten(const Piece& piece) const {
  std::vector<PageNo> staying;
  std::vector<PageNo> doubtful;
  for (const PageNo page : piece.open)
    (!hot_.empty() && is_hot(hot_, page) ? staying : doubtful).push_back(page);
  const auto keep_protected = [&](const std::vector<PageNo>& pages) {
    for (const PageRange run : runs_of(pages)) memory_.unprotect(run);
    staying.insert(staying.end(), pages.begin(), pages.end());
  };
  keep_protected(find_written(doubtful));
  std::ranges::sort(staying);
  std::vector<PageNo> going;
  std::ranges::set_difference(piece.pages, staying, std::back_inserter(going));
  for (const PageRange run : runs_of(going)) keep_protected(memory_.discard(run));
  std::ranges::sort(staying);
  return staying;
}

// On a worker. The others are zeros, protected and without a pin.
std::vector<PageNo> Streamer::find_written(std::span<const PageNo> open) const {
  std::vector<PageNo> blank;
  const auto find_blank = [&](PageRange run) {
    const Bytes bytes = memory_.read(run);
    for (uint32_t i = 0; i < bytes.size() / kPageSize; ++i) {
      if (ByteView(bytes).substr(i * kPageSize, kPageSize) == zeros(1))
        blank.push_back(run.first + i);
    }
  };
  for (const PageRange run : runs_of(open)) {
    if (memory_.protect(run)) find_blank(run);
  }
  std::vector<PageNo> unpinned;
  std::ranges::set_difference(blank, memory_.pinned(blank), std::back_inserter(unpinned));
  // A pin may have been used, and then dropped, since the first read.
  blank.clear();
  for (const PageRange run : runs_of(unpinned)) find_blank(run);
  std::vector<PageNo> written;
  std::ranges::set_difference(open, blank, std::back_inserter(written));
  return written;
}

void Streamer::make_resident(std::span<const PageNo> pages) {
  for (const PageNo page : pages) {
    frames_.keep_streamed(page);
    is_hot(hot_, page) ? frames_.note_hot() : frames_.note_cold(page);
  }
  streamed_pages_ -= pages.size();
}

}  // namespace tierswap
