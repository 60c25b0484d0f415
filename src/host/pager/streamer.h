// Lets a hypervisor go through its guest's memory in order, as a migration, a save, a restore or a
// dump does, without making the absent pages resident. It belongs to one pager, on that pager's
// loop; reading, installing and discarding run on workers.
//
// Absent pages are installed just ahead of the hypervisor and discarded behind it, in batches that
// grow as in the kernel's readahead. The first page of a batch is held back, so that its fault
// tells when to start the next. A streamed page's heat and stored copy stay as they were.
//
// Streamed pages take turns in a window of the guest's own frames, so the guest stays within its
// limit. Batches grow only as far as frames can be had, so a guest can still leave a host on which
// nothing can be evicted.
//
// A batch never makes way while a thread waits for one of its pages, or many threads would only
// undo each other's faults. A fault that finds the window so taken is served the ordinary way if a
// frame is vacant, and otherwise waits for its turn.
//
// The guest sees those pages too. So a page is protected from the instant that it is installed,
// until a store *opens* it, which clears its saved bit. An open page is discarded only if it is all
// zeros once it has been protected again. Otherwise it becomes resident. If the daemon dies, the
// next pager takes every present page as resident.
#pragma once

#include <deque>
#include <functional>
#include <list>

#include "host/pager/evictor.h"
#include "host/pager/inbox.h"

namespace tierswap {

class Streamer final : public GuestMemory::Observer {
 public:
  // `others` gets the faults that are not bulk. `on_left` is called when pages have left the
  // window, with those that have become resident or have lost their saved bit.
  Streamer(Loop& loop, WorkerScope& workers, GuestMemory& memory, const MemoryBackend& backend,
           Frames& frames, const Evictor& evictor, Inbox& inbox, Observer& others,
           std::function<void(std::span<const PageNo>)> on_left);

  void on_faults(std::span<const Fault> faults, Callback prepare) override;

  // False if the fault is left to the caller. Its page is then not streamed.
  bool try_serve(const Fault& fault);
  void dismiss(PageNo streamed);  // It will soon be absent or resident.
  void on_frames_vacated();
  uint32_t frames_wanted() const;
  uint64_t streamed_pages() const { return streamed_pages_; }
  // For a guest that arrives: a bit for each page. Those without it are the first to be evicted.
  void expect_hot(Bytes bitmap);

 private:
  struct Batch {
    uint32_t size = 0;   // The pages that it could have had.
    uint32_t pages = 0;  // Those that it has.
    PageNo end = 0;
    bool is_reached = false;
    bool is_retired = false;
  };
  // One worker's part of a batch.
  struct Piece {
    enum class Phase : uint8_t { reading, waiting, installing, shown, leaving };

    bool must_leave() const { return is_dismissed || batch->is_retired; }

    std::shared_ptr<Batch> batch;
    PageRange span;
    std::vector<PageNo> pages;   // In order. After the waiting, exactly those that it streams.
    std::vector<PageNo> unread;  // Left to an ordinary fault, which waits or finds out why.
    bool is_held_back = false;
    Phase phase = Phase::reading;
    bool has_saved_pages = false;
    std::vector<PageNo> open;  // In order.
    bool is_dismissed = false;
    bool is_awaited = false;  // By a thread, and not shown yet.
  };

  Piece& piece_with(PageNo streamed);
  bool try_serve_bulk(const Fault& fault);
  void on_store(Piece& piece, const Fault& fault);
  uint32_t max_window() const;
  uint32_t max_batch() const;
  void fit_window();
  size_t batches_in_the_way(uint32_t size) const;
  bool has_room_for(uint32_t size) const;
  void begin_batch(PageNo first, uint32_t size);
  void reach(Batch& batch);
  void retire_oldest();
  void wake_deferred();
  Task<> expire_loop();

  Task<> stream(std::list<Piece>::iterator piece);
  Task<std::vector<PageCopy>> read(const Piece& piece);
  void read_locally(std::span<PageCopy> copies) const;
  Task<> read_from_pool(const Piece& piece, std::span<PageCopy> copies);
  bool must_wait(const Piece& piece) const;
  void take(Piece& piece, std::vector<PageCopy>& copies);
  Result<> install(const Piece& piece, std::span<const PageCopy> copies) const;
  Task<std::vector<PageNo>> leave(Piece& piece);
  std::vector<PageNo> discard_unwritten(const Piece& piece) const;
  std::vector<PageNo> find_written(std::span<const PageNo> open) const;
  void make_resident(std::span<const PageNo> pages);

  Loop& loop_;
  WorkerScope& workers_;
  GuestMemory& memory_;
  DirectReader& reader_;
  SwapCache& cache_;
  Frames& frames_;
  const Evictor& evictor_;
  Inbox& inbox_;
  Observer& others_;
  std::function<void(std::span<const PageNo>)> on_left_;

  std::deque<std::shared_ptr<Batch>> batches_;  // Those that are not retired, oldest first.
  std::list<Piece> pieces_;
  std::set<PageNo> deferred_;  // Their faults are repeated once the window may have room.
  uint32_t in_pieces_ = 0;     // Their pages.
  uint32_t installed_ = 0;     // Never more than the window.
  // The most frames that have been vacant or in the window since the hypervisor last stood still.
  int64_t supply_ = 0;
  bool is_writing_ = false;  // The hypervisor seems to be loading the guest.
  int64_t pool_reads_ = 0;   // In flight.
  Time last_fault_;
  uint64_t streamed_pages_ = 0;
  Bytes hot_;
  Signal changed_;
  Signal retired_;
  Scope tasks_;
};

}  // namespace tierswap
