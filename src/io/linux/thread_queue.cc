#include <unistd.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "io/linux/disk_queue.h"

namespace tierswap {
namespace {

constexpr size_t kReaders = 4;

int transfer(auto system_call, int file, DiskQueue::Run run) {
  while (!run.bytes.empty()) {
    const ssize_t moved = system_call(file, run.bytes.data(), run.bytes.size(), run.offset);
    if (moved <= 0) return moved < 0 ? errno : EIO;
    run = {run.offset + moved, run.bytes.subspan(moved)};
  }
  return 0;
}

class ThreadQueue final : public DiskQueue {
 public:
  ThreadQueue(LinuxLoop& loop, int file) : loop_(loop), file_(file) {}

  void read(Run run, Finish finish) override {
    start(readers_, std::move(finish), [this, run] { return transfer(::pread, file_, run); });
  }

  void write_and_sync(std::vector<Run> runs, Finish finish) override {
    start(writer_, std::move(finish), [this, runs = std::move(runs)] {
      for (const Run& run : runs) {
        if (const int error = transfer(::pwrite, file_, run)) return error;
      }
      return ::fdatasync(file_) == 0 ? 0 : errno;
    });
  }

 private:
  void start(boost::asio::thread_pool& pool, Finish finish, auto work) {
    boost::asio::post(pool, [this, finish = std::move(finish), work = std::move(work)]() mutable {
      loop_.post_from_any_thread(
          [alive = std::weak_ptr(alive_), finish = std::move(finish), error = work()]() mutable {
            if (!alive.expired()) finish(error);
          });
    });
  }

  LinuxLoop& loop_;
  int file_;
  std::shared_ptr<Done> alive_ = std::make_shared<Done>();
  boost::asio::thread_pool readers_{kReaders};
  boost::asio::thread_pool writer_{1};
};

}  // namespace

std::unique_ptr<DiskQueue> make_thread_queue(LinuxLoop& loop, int file) {
  return std::make_unique<ThreadQueue>(loop, file);
}

}  // namespace tierswap
