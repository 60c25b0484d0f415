#include <liburing.h>

#include <algorithm>
#include <deque>
#include <unordered_map>

#include "io/linux/disk_queue.h"
#include "io/linux/watch.h"

namespace tierswap {
namespace {

constexpr unsigned kRingEntries = 256;
// Reads can't take the room that a commit needs.
constexpr size_t kMaxReads = kRingEntries / 2;
// A longer commit goes as several chains, one after another.
constexpr size_t kMaxChain = 64;

class UringQueue final : public DiskQueue {
 public:
  UringQueue(LinuxLoop& loop, int file, const io_uring& ring)
      : file_(file), ring_(ring), watch_(std::in_place, loop, ring.ring_fd) {
    scope_.spawn(reap());
  }

  ~UringQueue() override {
    watch_.reset();
    while (!in_flight_.empty()) {
      io_uring_cqe* completion = nullptr;
      if (io_uring_wait_cqe(&ring_, &completion) == 0) take(completion);
    }
    io_uring_queue_exit(&ring_);
  }

  void read(Run run, Finish finish) override {
    waiting_reads_.push_back({{run}, std::move(finish)});
    start_reads();
  }

  void write_and_sync(std::vector<Run> runs, Finish finish) override {
    commits_.push_back({std::move(runs), std::move(finish)});
    if (commits_.size() == 1) continue_commit();
  }

 private:
  struct Job {
    std::vector<Run> runs;
    Finish finish;
  };
  struct Step {
    size_t expected = 0;
    Finish finish;
  };

  void start_reads() {
    while (!waiting_reads_.empty() && reads_ < kMaxReads) {
      Job job = std::move(waiting_reads_.front());
      waiting_reads_.pop_front();
      const Run run = job.runs.front();
      ++reads_;
      io_uring_sqe* entry = add(run.bytes.size(), [this, job = std::move(job)](int error) mutable {
        --reads_;
        start_reads();
        job.finish(error);
      });
      io_uring_prep_read(entry, file_, run.bytes.data(), run.bytes.size(), run.offset);
    }
    submit();
  }

  // One kernel worker runs a whole chain, so a commit costs one hand-over each way. A link that
  // fails or falls short cancels the rest.
  void continue_commit() {
    std::vector<Run>& runs = commits_.front().runs;
    const size_t count = std::min(runs.size(), kMaxChain);
    for (const Run& run : std::span(runs).first(count)) {
      io_uring_sqe* entry = add(run.bytes.size(), [this](int error) { note(error); });
      io_uring_prep_write(entry, file_, run.bytes.data(), run.bytes.size(), run.offset);
      entry->flags |= IOSQE_IO_LINK;
    }
    runs.erase(runs.begin(), runs.begin() + static_cast<ptrdiff_t>(count));
    io_uring_prep_fsync(add(0, [this](int error) { end_chain(error); }), file_,
                        IORING_FSYNC_DATASYNC);
    submit();
  }

  void note(int error) {
    if (commit_error_ == 0) commit_error_ = error;
  }

  void end_chain(int error) {
    note(error);
    if (commit_error_ == 0 && !commits_.front().runs.empty()) return continue_commit();
    Job commit = std::move(commits_.front());
    commits_.pop_front();
    if (!commits_.empty()) continue_commit();
    commit.finish(std::exchange(commit_error_, 0));
  }

  io_uring_sqe* add(size_t expected, Finish finish) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    ensure(entry != nullptr, "the ring has room for all reads and one chain");
    io_uring_sqe_set_data64(entry, ++steps_);
    in_flight_.emplace(steps_, Step{expected, std::move(finish)});
    return entry;
  }

  void submit() {
    while (io_uring_sq_ready(&ring_) > 0) {
      const int result = io_uring_submit(&ring_);
      ensure(result >= 0 || result == -EAGAIN || result == -EINTR, "the ring takes requests");
    }
  }

  std::pair<Finish, int> take(io_uring_cqe* completion) {
    Step step = std::move(in_flight_.extract(completion->user_data).mapped());
    const int result = completion->res;
    io_uring_cqe_seen(&ring_, completion);
    if (result < 0) return {std::move(step.finish), -result};
    return {std::move(step.finish), std::cmp_equal(result, step.expected) ? 0 : EIO};
  }

  Task<> reap() {
    while (true) {
      co_await watch_->readable();  // NOLINT(*-unchecked-optional-access)
      io_uring_cqe* completion = nullptr;
      while (io_uring_peek_cqe(&ring_, &completion) == 0) {
        auto [finish, error] = take(completion);
        finish(error);
      }
    }
  }

  int file_;
  io_uring ring_;
  std::optional<Watch> watch_;
  std::unordered_map<uint64_t, Step> in_flight_;
  uint64_t steps_ = 0;
  std::deque<Job> waiting_reads_;
  size_t reads_ = 0;
  std::deque<Job> commits_;  // The first is under way.
  int commit_error_ = 0;
  Scope scope_;
};

}  // namespace

std::unique_ptr<DiskQueue> make_uring_queue(LinuxLoop& loop, int file) {
  io_uring ring{};
  if (io_uring_queue_init(kRingEntries, &ring, 0) != 0) return nullptr;
  return std::make_unique<UringQueue>(loop, file, ring);
}

}  // namespace tierswap
