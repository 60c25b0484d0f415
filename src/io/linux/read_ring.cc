#include "io/linux/read_ring.h"

#include <liburing.h>

#include <deque>
#include <unordered_map>

#include "io/linux/tuning.h"
#include "io/linux/watch.h"

namespace tierswap {
namespace {

class Ring final : public ReadRing {
 public:
  Ring(LinuxLoop& loop, int file, const io_uring& ring)
      : file_(file), ring_(ring), watch_(std::in_place, loop, ring.ring_fd) {
    scope_.spawn(reap());
  }

  ~Ring() override {
    watch_.reset();
    while (!in_flight_.empty()) {
      io_uring_cqe* completion = nullptr;
      if (io_uring_wait_cqe(&ring_, &completion) == 0) take(completion);
    }
    io_uring_queue_exit(&ring_);
  }

  void read(uint64_t offset, std::span<char> into, Finish finish) override {
    waiting_.push_back({offset, into, std::move(finish)});
    submit();
  }

 private:
  static constexpr uint64_t kBlank = 0;  // Reads are numbered from 1.

  struct Read {
    uint64_t offset = 0;
    std::span<char> into;
    Finish finish;
  };

  void submit() {
    while (!waiting_.empty() && in_flight_.size() < tuning::kReadRingEntries) {
      for (Finish& finish : submit_some()) finish(kRefused);
    }
  }

  // Returns the callbacks of the reads that the kernel has not taken. Their entries cannot leave
  // the queue, so they become blanks, which go with a later submission.
  std::vector<Finish> submit_some() {
    std::vector<Finish> refused;
    if (io_uring_sq_ready(&ring_) > 0) io_uring_submit(&ring_);
    if (io_uring_sq_ready(&ring_) > 0) {
      for (Read& read : std::exchange(waiting_, {})) refused.push_back(std::move(read.finish));
      return refused;
    }
    prepared_.clear();
    for (; !waiting_.empty() && in_flight_.size() < tuning::kReadRingEntries;
         waiting_.pop_front()) {
      Read& read = waiting_.front();
      io_uring_sqe* entry = prepared_.emplace_back(io_uring_get_sqe(&ring_));
      ensure(entry != nullptr, "the ring has room for the reads in flight");
      io_uring_prep_read(entry, file_, read.into.data(), read.into.size(), read.offset);
      io_uring_sqe_set_data64(entry, ++reads_begun_);
      in_flight_.emplace(reads_begun_, std::move(read));
    }
    io_uring_submit(&ring_);
    for (io_uring_sqe* entry : std::span(prepared_).last(io_uring_sq_ready(&ring_))) {
      refused.push_back(std::move(in_flight_.extract(entry->user_data).mapped().finish));
      io_uring_prep_nop(entry);
      io_uring_sqe_set_data64(entry, kBlank);
    }
    return refused;
  }

  std::pair<Finish, int> take(io_uring_cqe* completion) {
    const uint64_t number = completion->user_data;
    const int result = completion->res;
    io_uring_cqe_seen(&ring_, completion);
    if (number == kBlank) return {[](int) {}, 0};
    Read read = std::move(in_flight_.extract(number).mapped());
    if (result < 0) return {std::move(read.finish), -result};
    return {std::move(read.finish), std::cmp_equal(result, read.into.size()) ? 0 : EIO};
  }

  Task<> reap() {
    while (true) {
      co_await watch_->readable();  // NOLINT(*-unchecked-optional-access)
      io_uring_cqe* completion = nullptr;
      while (io_uring_peek_cqe(&ring_, &completion) == 0) {
        auto [finish, error] = take(completion);
        finish(error);
      }
      submit();
    }
  }

  int file_;
  io_uring ring_;
  std::optional<Watch> watch_;
  std::deque<Read> waiting_;
  std::vector<io_uring_sqe*> prepared_;  // By submit_some(), which reuses the memory.
  std::unordered_map<uint64_t, Read> in_flight_;
  uint64_t reads_begun_ = 0;
  Scope scope_;
};

}  // namespace

std::unique_ptr<ReadRing> ReadRing::make(LinuxLoop& loop, int file) {
  io_uring ring{};
  if (io_uring_queue_init(tuning::kReadRingEntries, &ring, 0) != 0) return nullptr;
  return std::make_unique<Ring>(loop, file, ring);
}

}  // namespace tierswap
