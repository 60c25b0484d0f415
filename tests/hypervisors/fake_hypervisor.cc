// Maps RAM as QEMU does, for `tierswap run` to page, and then uses it in the ways that could pin a
// page or free it. It prints the first expectation that fails, and exits with 1.
//
//     fake_hypervisor CHECK FILE
//
// main() lists the checks.
// Block n of FILE, which is as large as the RAM, is filled with the 64-bit number n + 1. `boot`
// ignores the file: it maps only 2 MiB, touches it, and prints "up".
#include <fcntl.h>
#include <liburing.h>
#include <linux/aio_abi.h>
#include <linux/fs.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <random>
#include <source_location>
#include <string_view>
#include <thread>
#include <vector>

// libaio's, as `tierswap run` provides them.
extern "C" [[gnu::weak]] int io_setup(int requests, void** context);
extern "C" [[gnu::weak]] int io_submit(void* context, long count, iocb** requests);
extern "C" [[gnu::weak]] int io_destroy(void* context);

namespace {

constexpr size_t kPages = 8192;
constexpr size_t kPageBytes = 4096;

struct Page {
  uint64_t words[kPageBytes / sizeof(uint64_t)];

  bool holds(uint64_t value) const { return std::ranges::count(words, value) == std::ssize(words); }
};

Page* ram;

void expect(bool holds, std::source_location where = std::source_location::current()) {
  if (holds) return;
  std::fprintf(stderr, "line %u does not hold; errno is %d\n", where.line(), errno);
  _exit(1);
}

bool refused(long result) { return result == -1 && errno == EPERM; }

// Runs are longer than one bounce buffer, and all of them together exceed the resident limit.
void read_repeatedly(const char* path, size_t first, size_t count) {
  constexpr size_t kRun = 300;
  constexpr ssize_t kBytes = kRun * kPageBytes;
  std::mt19937 random(first);
  const int fd = open(path, O_RDONLY);
  for (int turn = 0; turn < 60; ++turn) {
    // Not through the C library, as if another process that shares the descriptor had done it.
    expect(syscall(SYS_fcntl, fd, F_SETFL, turn % 7 == 0 ? 0 : O_DIRECT) == 0);
    Page* pages = &ram[first + random() % (count - kRun)];
    const size_t block = random() % (kPages - kRun);
    const auto offset = static_cast<off_t>(block * kPageBytes);
    const iovec parts[] = {{pages, 512}, {pages->words + 64, kBytes - 512}};
    expect(lseek(fd, offset, SEEK_SET) == offset);
    expect(kBytes == (turn % 5 == 0   ? read(fd, pages, kBytes)
                      : turn % 5 == 1 ? pread(fd, pages, kBytes, offset)
                      : turn % 5 == 2 ? readv(fd, parts, 2)
                      : turn % 5 == 3 ? preadv(fd, parts, 2, offset)
                                      : preadv2(fd, parts, 2, offset, 0)));
    for (size_t i = 0; i < kRun; ++i) expect(pages[i].holds(block + i + 1));
  }
  ram[first + 1].words[0] = 0;
  expect(pread(fd, &ram[first], 2 * kPageBytes, (kPages - 1) * kPageBytes) == kPageBytes);
  expect(ram[first].holds(kPages) && ram[first + 1].words[0] == 0);
}

void check_reads(const char* path) {
  std::vector<std::jthread> threads;
  for (size_t first = 0; first < kPages; first += kPages / 4) {
    threads.emplace_back(read_repeatedly, path, first, kPages / 4);
  }
}

struct Completion {
  uint64_t slot;
  int64_t result;
};

// It reads the ring of events itself, as QEMU does.
class AioQueue {
 public:
  explicit AioQueue(int depth) : requests_(depth) { expect(io_setup(depth, &context_) == 0); }
  ~AioQueue() { io_destroy(context_); }

  void read(uint64_t slot, int fd, const iovec* parts, off_t offset) {
    iocb* request = &(requests_[slot] = {.aio_data = slot,
                                         .aio_lio_opcode = IOCB_CMD_PREADV,
                                         .aio_fildes = static_cast<uint32_t>(fd),
                                         .aio_buf = reinterpret_cast<uint64_t>(parts),
                                         .aio_nbytes = 2,
                                         .aio_offset = offset,
                                         .aio_flags = IOCB_FLAG_RESFD,
                                         .aio_resfd = static_cast<uint32_t>(notifier_)});
    expect(io_submit(context_, 1, &request) == 1);
  }

  Completion wait() {
    auto* header = static_cast<std::atomic<uint32_t>*>(context_);
    auto &size = header[1], &head = header[2], &tail = header[3];
    for (eventfd_t count = 0; head == tail;) eventfd_read(notifier_, &count);
    const io_event event = static_cast<io_event*>(context_)[1 + head];
    head = (head + 1) % size;
    expect(event.obj == reinterpret_cast<uint64_t>(&requests_[event.data]));
    return {event.data, event.res};
  }

 private:
  std::vector<iocb> requests_;
  void* context_ = nullptr;
  int notifier_ = eventfd(0, 0);
};

class UringQueue {
 public:
  explicit UringQueue(int depth) { expect(io_uring_queue_init(depth, &ring_, 0) == 0); }
  ~UringQueue() { io_uring_queue_exit(&ring_); }

  void read(uint64_t slot, int fd, const iovec* parts, off_t offset) {
    io_uring_sqe* request = io_uring_get_sqe(&ring_);
    io_uring_prep_readv(request, fd, parts, 2, offset);
    io_uring_sqe_set_data64(request, slot);
    expect(io_uring_submit(&ring_) == 1);
  }

  Completion wait() {
    io_uring_cqe* done = nullptr;
    expect(io_uring_wait_cqe(&ring_, &done) == 0);
    const Completion completion{done->user_data, done->res};
    io_uring_cqe_seen(&ring_, done);
    return completion;
  }

 private:
  io_uring ring_;
};

// Keeps 16 direct reads in flight, each into its own part of the RAM. Together they far exceed the
// resident limit, so their pages are evicted while the disk is at work.
template <class Queue>
void check_asynchronous_reads(const char* path) {
  constexpr size_t kDepth = 16, kReads = 600, kShare = kPages / kDepth;
  struct Read {
    Page* pages;
    size_t block, count;
    iovec parts[2];
  } reads[kDepth];
  std::mt19937 random(1);
  const int fd = open(path, O_RDONLY | O_DIRECT);
  Queue queue(kDepth);
  const auto start = [&](size_t slot) {
    Read& read = reads[slot];
    read.count = 1 + random() % 300;
    read.pages = &ram[slot * kShare + random() % (kShare - read.count)];
    read.block = random() % (kPages - read.count);
    read.parts[0] = {read.pages, 512};
    read.parts[1] = {read.pages->words + 64, read.count * kPageBytes - 512};
    queue.read(slot, fd, read.parts, static_cast<off_t>(read.block * kPageBytes));
  };
  for (size_t slot = 0; slot < kDepth; ++slot) start(slot);
  for (size_t done = 0; done < kReads; ++done) {
    const auto [slot, result] = queue.wait();
    const Read& read = reads[slot];
    expect(result == static_cast<int64_t>(read.count * kPageBytes));
    for (size_t i = read.count; i-- > 0;) expect(read.pages[i].holds(read.block + i + 1));
    if (done + kDepth < kReads) start(slot);
  }
  const iovec two_pages[] = {{ram, kPageBytes}, {ram + 1, kPageBytes}};
  queue.read(0, fd, two_pages, (kPages - 1) * kPageBytes);
  expect(queue.wait().result == kPageBytes && ram->holds(kPages));
  queue.read(0, -1, two_pages, 0);
  expect(queue.wait().result == -EBADF);
}

// The failing disk is this process's own memory, as a file, with one page that lies past
// the end of an empty file. The error comes
// at the start of a bounce buffer or within one, and the read goes to the RAM or elsewhere.
template <class Queue>
void check_read_errors() {
  constexpr size_t kRun = 512;
  const int fd = open("/proc/self/mem", O_RDONLY);
  const int empty = memfd_create("empty", 0);
  std::vector<Page> unpaged(kRun);
  Queue queue(1);
  for (const size_t bad : {0, 100, 256, 288}) {
    auto* disk = static_cast<Page*>(
        mmap(nullptr, kRun * kPageBytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    expect(mmap(&disk[bad], kPageBytes, PROT_READ, MAP_SHARED | MAP_FIXED, empty, 0) == &disk[bad]);
    for (Page* pages : {ram, unpaged.data()}) {
      const iovec parts[] = {{pages, kPageBytes}, {pages + 1, (kRun - 1) * kPageBytes}};
      queue.read(0, fd, parts, reinterpret_cast<off_t>(disk));
      expect(queue.wait().result == -EIO);
    }
  }
}

// However many requests are in flight, they need no more descriptors than the first did.
void check_deep_queue(const char* path) {
  constexpr size_t kDepth = 1536;
  const int fd = open(path, O_RDONLY | O_DIRECT);
  AioQueue queue(kDepth);
  const auto start = [&](size_t slot) {
    const iovec parts[] = {{&ram[2 * slot], kPageBytes}, {&ram[2 * slot + 1], kPageBytes}};
    queue.read(slot, fd, parts, static_cast<off_t>(2 * slot * kPageBytes));
  };
  start(0);
  queue.wait();
  const rlimit usual{1024, 1024};
  expect(setrlimit(RLIMIT_NOFILE, &usual) == 0);
  while (dup(fd) >= 0) {
  }
  for (size_t slot = 0; slot < kDepth; ++slot) start(slot);
  for (size_t done = 0; done < kDepth; ++done) {
    const auto [slot, result] = queue.wait();
    expect(result == 2 * kPageBytes && ram[2 * slot].holds(2 * slot + 1));
  }
}

// No thread can start while its stack would be larger than the address space.
void allow_threads(bool allowed) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, size_t{1} << (allowed ? 20 : 60));
  expect(pthread_setattr_default_np(&attributes) == 0);
}

// At a limit on threads, a read waits for a thread that exists, and fails if there is none.
void check_thread_limit(const char* path) {
  constexpr size_t kDepth = 64;
  const int fd = open(path, O_RDONLY | O_DIRECT);
  AioQueue queue(kDepth);
  const auto start = [&](size_t slot) {
    const iovec parts[] = {{&ram[2 * slot], kPageBytes}, {&ram[2 * slot + 1], kPageBytes}};
    queue.read(slot, fd, parts, static_cast<off_t>(2 * slot * kPageBytes));
  };
  allow_threads(false);
  start(0);
  expect(queue.wait().result == -ENOMEM);
  allow_threads(true);
  start(0);
  expect(queue.wait().result == 2 * kPageBytes);
  allow_threads(false);
  for (size_t slot = 0; slot < kDepth; ++slot) start(slot);
  for (size_t done = 0; done < kDepth; ++done) {
    const auto [slot, result] = queue.wait();
    expect(result == 2 * kPageBytes && ram[2 * slot].holds(2 * slot + 1));
  }
}

void check_uring_refusals(int fd) {
  io_uring ring;
  expect(io_uring_queue_init(2, &ring, IORING_SETUP_SQPOLL) == -EPERM);
  expect(io_uring_queue_init(2, &ring, 0) == 0);
  const iovec page{ram, kPageBytes};
  expect(io_uring_register_buffers(&ring, &page, 1) == -EPERM);
  io_uring_prep_read_fixed(io_uring_get_sqe(&ring), fd, ram, kPageBytes, 0, 0);
  io_uring_cqe* done = nullptr;
  expect(io_uring_submit(&ring) == 1 && io_uring_wait_cqe(&ring, &done) == 0 &&
         done->res == -EPERM);
  io_uring_cqe_seen(&ring, done);
  io_uring_prep_read(io_uring_get_sqe(&ring), fd, ram, kPageBytes, 0);
  expect(io_uring_submit_and_get_events(&ring) == -EPERM);  // It has no hook.
}

void check_refusals(const char* path) {
  const int fd = open(path, O_RDONLY);
  char own[8];
  expect(syscall(SYS_pread64, fd, own, sizeof own, 0L, 0L) == sizeof own);
  for (Page* page : {ram, ram + kPages / 2 - 1, ram + kPages / 2, ram + kPages - 1}) {
    const iovec part{page, kPageBytes};
    for (const long call : {SYS_read, SYS_pread64}) {
      expect(refused(syscall(call, fd, page, kPageBytes, 0L, 0L)));
    }
    for (const long call : {SYS_readv, SYS_preadv, SYS_preadv2}) {
      expect(refused(syscall(call, fd, &part, 1L, 0L, 0L, 0L)));
    }
    expect(refused(syscall(SYS_madvise, page, kPageBytes, MADV_REMOVE)));
  }
  expect(syscall(SYS_pread64, fd, ram + kPages, 1L, 0L, 0L) == -1 && errno == EFAULT);
  for (const long call : {SYS_io_setup, SYS_io_submit, SYS_io_uring_setup, SYS_io_uring_enter,
                          SYS_io_uring_register, SYS_process_vm_writev, SYS_userfaultfd}) {
    expect(refused(syscall(call, 0L, 0L, 0L, 0L, 0L, 0L)));
  }
  // SG_IO, NVME_IOCTL_IO_CMD, CDROM_SEND_PACKET, VFIO_IOMMU_MAP_DMA, RDMA_VERBS_IOCTL,
  // UDMABUF_CREATE, VHOST_SET_OWNER, KVM_MEMORY_ENCRYPT_REG_REGION and USERFAULTFD_IOC_NEW.
  for (const unsigned long request : {0x2285U, 0xc0484e43U, 0x5393U, 0x3b71U, 0xc0181b01U,
                                      0x40187542U, 0xaf01U, 0x8010aebbU, 0xaa00U}) {
    expect(refused(ioctl(fd, request, own)));
    expect(refused(syscall(SYS_ioctl, fd, request, own, 0L, 0L)));
  }
  expect(ioctl(fd, FIONREAD, own) == 0);
  check_uring_refusals(fd);
}

// QEMU's 9p server asks this of each file. Not every file system knows it.
void check_generation(const char* path) {
  const int fd = open(path, O_RDONLY);
  long generation = 0;
  expect(ioctl(fd, FS_IOC_GETVERSION, &generation) == 0 || errno == ENOTTY);
}

// The C library's MADV_DONTNEED is the balloon's, and frees. The kernel's own keeps shared memory.
void check_advice() {
  for (size_t page = 0; page < kPages; ++page) std::ranges::fill(ram[page].words, page + 1);
  expect(syscall(SYS_madvise, ram, kPages * kPageBytes, MADV_DONTNEED) == 0);
  for (size_t page = 0; page < kPages; ++page) expect(ram[page].holds(page + 1));
  expect(madvise(ram + 1, 5000 * kPageBytes, MADV_DONTNEED) == 0);
  expect(madvise(ram + kPages - 1, kPageBytes, MADV_REMOVE) == 0);
  for (size_t page = 0; page < kPages; ++page) {
    const bool freed = (page >= 1 && page <= 5000) || page == kPages - 1;
    expect(ram[page].holds(freed ? 0 : page + 1));
  }
}

// The pager goes on working at those addresses.
void check_unmap() {
  expect(munmap(ram, kPages * kPageBytes) == 0);
  expect(mmap64(ram, kPageBytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != ram);
}

}  // namespace

int main(int argc, char** argv) {
  expect(argc == 3);
  // The RAM straddles a multiple of 4 GiB, where a filter's 32-bit comparisons could go wrong.
  ram = reinterpret_cast<Page*>(uint64_t{1} << 37) - kPages / 2;
  const std::string_view check = argv[1];
  expect(mmap64(ram, (check == "boot" ? 512 : kPages) * kPageBytes, PROT_READ | PROT_WRITE,
                MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == ram);
  if (check == "boot") std::puts(ram->holds(0) ? "up" : "not blank");
  if (check == "reads") check_reads(argv[2]);
  if (check == "aio") check_asynchronous_reads<AioQueue>(argv[2]);
  if (check == "uring") check_asynchronous_reads<UringQueue>(argv[2]);
  if (check == "errors") {
    check_read_errors<AioQueue>();
    check_read_errors<UringQueue>();
  }
  if (check == "descriptors") check_deep_queue(argv[2]);
  if (check == "threads") check_thread_limit(argv[2]);
  if (check == "refusals") check_refusals(argv[2]);
  if (check == "generation") check_generation(argv[2]);
  if (check == "advice") check_advice();
  if (check == "unmap") check_unmap();
}
