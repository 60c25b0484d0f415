#include "io/linux/long_buffers.h"

#include <sys/mman.h>

#include <deque>
#include <mutex>

#include "io/linux/tuning.h"

namespace tierswap {
namespace {

// A mapping with room for the longest segment, from a huge page's boundary on.
struct Mapping {
  static constexpr size_t kAlignment = 2 * kMiB;
  static constexpr size_t kBytes = kMaxSegmentBytes + kAlignment;

  Mapping() { ::madvise(base, kBytes, MADV_HUGEPAGE); }
  Mapping(const Mapping&) = delete;
  ~Mapping() { ::munmap(base, kBytes); }

  char* start() const {
    const auto address = reinterpret_cast<uintptr_t>(base);
    return static_cast<char*>(base) + (round_up(address, kAlignment) - address);
  }

  void* const base =
      ::mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  Time idle_since;
};

// Each buffer shares it, since one may be dropped after the statics have gone.
struct Spares {
  std::unique_ptr<Mapping> take() {
    std::unique_lock lock(mutex);
    if (mappings.empty()) {
      lock.unlock();
      return std::make_unique<Mapping>();
    }
    std::unique_ptr<Mapping> last = std::move(mappings.back());
    mappings.pop_back();
    return last;
  }

  void give_back(std::unique_ptr<Mapping> mapping) {
    const std::scoped_lock lock(mutex);
    mapping->idle_since = std::chrono::steady_clock::now();
    if (mappings.size() < tuning::kMaxSpareLongBuffers) mappings.push_back(std::move(mapping));
  }

  // Null if there is none.
  std::unique_ptr<Mapping> take_idle_since(Time since) {
    const std::scoped_lock lock(mutex);
    if (mappings.empty() || mappings.front()->idle_since > since) return nullptr;
    std::unique_ptr<Mapping> first = std::move(mappings.front());
    mappings.pop_front();
    return first;
  }

  std::mutex mutex;
  std::deque<std::unique_ptr<Mapping>> mappings;  // In the order in which they were given back.
};

const std::shared_ptr<Spares>& spares() {
  static const auto all = std::make_shared<Spares>();
  return all;
}

}  // namespace

SharedBytes take_long_buffer(size_t size) {
  if (size < tuning::kMinLongBufferBytes || size > kMaxSegmentBytes)
    return SharedBytes::aligned(size);
  std::unique_ptr<Mapping> mapping = spares()->take();
  if (mapping->base == MAP_FAILED) throw std::bad_alloc();
  const std::span bytes(mapping->start(), size);
  const auto give_back = [to = spares()](Mapping* it) {
    to->give_back(std::unique_ptr<Mapping>(it));
  };
  return {std::shared_ptr<Mapping>(mapping.release(), give_back), bytes};
}

void release_long_buffers_idle_since(Time since) {
  while (spares()->take_idle_since(since)) {
  }
}

}  // namespace tierswap
