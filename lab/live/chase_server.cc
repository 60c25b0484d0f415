// live-chase PORT KEYS HEAP_BYTES: a key-value server whose time goes into TLB misses. It shows
// what a paged guest loses by having small pages, which stall does not count.
//
// The heap holds the values in one array, and half as much in a ring of randomly ordered lines.
// Each request first follows that ring for some steps, so the ring is the program's hot part.
#include <err.h>
#include <sys/mman.h>

#include <charconv>
#include <memory>
#include <random>
#include <span>

#include "live/protocol.h"
#include "live/server.h"

namespace tierswap::live {
namespace {

constexpr size_t kHugePageBytes = 2 << 20;
constexpr int kStepsPerRequest = 512;  // The request's system calls then take a tenth of its time.

// Maps memory as QEMU maps a guest's RAM: aligned, at a reserved address, and asking for huge
// pages.
std::span<char> map_heap(size_t bytes) {
  constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS;
  size_t reserved = bytes + kHugePageBytes;
  void* start = mmap64(nullptr, reserved, PROT_NONE, kAnonymous, -1, 0);
  std::align(kHugePageBytes, bytes, start, reserved);
  if (mmap64(start, bytes, PROT_READ | PROT_WRITE, kAnonymous | MAP_FIXED, -1, 0) == MAP_FAILED)
    err(EXIT_FAILURE, "cannot map the heap");
  madvise(start, bytes, MADV_HUGEPAGE);
  return {static_cast<char*>(start), bytes};
}

class Chaser : public Store {
 public:
  Chaser(std::span<char> heap, size_t keys) : values_(heap.last(keys * kValueBytes)) {
    const std::span ring(reinterpret_cast<Link*>(heap.data()), values_.size() / 2 / sizeof(Link));
    // Each link is put after one of those that are in the ring already.
    std::mt19937_64 random(1);
    for (size_t count = 0; count < ring.size(); ++count) {
      Link& link = ring[count];
      link = {.self = &link, .next = &link};
      if (count > 0) std::swap(link.next, ring[random() % count].next);
    }
    place_ = ring.data();
  }

  void get(std::string_view key, std::string& append_to) override {
    append_to.append(look_up(key), kValueBytes);
  }

  void set(std::string_view key, std::string_view value) override {
    value.copy(look_up(key), kValueBytes);
  }

 private:
  struct alignas(64) Link {
    const Link* self;
    const Link* next;
  };

  char* look_up(std::string_view key) {
    for (int step = 0; step < kStepsPerRequest; ++step) {
      if (place_->self != place_) errx(EXIT_FAILURE, "wrong answer: the ring is damaged");
      place_ = place_->next;
    }
    size_t number = 0;
    std::from_chars(key.begin(), key.end(), number);
    return &values_[number * kValueBytes];
  }

  std::span<char> values_;
  const Link* place_ = nullptr;
};

}  // namespace
}  // namespace tierswap::live

int main(int count, char** arguments) {
  using namespace tierswap::live;
  if (count != 4) errx(EXIT_FAILURE, "give the port, the number of keys and the heap's bytes");
  Chaser chaser(map_heap(std::stoull(arguments[3])), std::stoull(arguments[2]));
  serve(std::stoi(arguments[1]), chaser);
}
