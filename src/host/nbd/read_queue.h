// Serves one connection's reads, so that those which wait for the pool hold up nothing else. It
// belongs to the connection's Session, on the VM's thread.
//
// A read that has to wait for an unreachable pool is *parked*: it keeps its header and no buffer.
// It starts again when its page seems readable. That is only an estimate, so a few parked reads at
// a time are also retried, under a small budget of their own. A read that makes no progress for
// no known reason is parked and retried in the same way. One that is only slow is not: it would
// lose its work, and so keep a slow loop busy for ever. A read counts as slow while the pages of
// other slow ones keep arriving, since it may queue behind those for a pool node's drive. Nor is
// one parked that waits for the lease, since no other read could go on in its place.
//
// A reply's header, which is sent first, says whether the read worked. So a read that is too long
// for its budget reads its pages twice: once to verify them, and then a chunk at a time as the
// client receives them.
#pragma once

#include "host/nbd/client_socket.h"
#include "host/nbd/protocol.h"
#include "host/nbd/swap_disk.h"

namespace tierswap::nbd {

class ReadQueue {
 public:
  // What all connections to one VM have in common.
  struct Shared {
    Budget ready;
    Budget retried;
    uint32_t parked = 0;
    Time slow_until =
        Time::min();  // Slow reads hold the budget, so new ones of pool pages are parked.
  };
  // One connection's accounts. They outlive its socket, whose unsent replies are charged to them.
  struct Accounts {
    Budget::Account ready;
    Budget::Account retried;
  };
  struct Read {
    uint64_t cookie;
    uint64_t offset;
    uint32_t length;
    std::optional<PageNo> awaited{};  // While it is parked: the page, if that is known.
  };

  // `on_failure` is given the offset of each read that fails.
  ReadQueue(Loop& loop, SwapDisk& disk, ClientSocket& socket, Shared& shared, Accounts& accounts,
            std::function<void(uint64_t)> on_failure)
      : loop_(loop),
        disk_(disk),
        socket_(socket),
        shared_(shared),
        accounts_(accounts),
        on_failure_(std::move(on_failure)) {}
  ~ReadQueue() { shared_.parked -= parked_.size(); }

  // Returns once the read has started or is parked. Until then it waits only for reads that are
  // making progress, and for the client to take its replies.
  Task<> add(Read read);
  bool has_parked_reads() const { return !parked_.empty(); }

 private:
  // One attempt at a read, as serve() sees it.
  struct Progress {
    explicit Progress(Loop& loop) : ended(loop) {}

    uint64_t bytes = 0;
    std::optional<Status> status;
    Signal ended;
  };

  void start(Read read, bool is_retry);
  Task<> serve(Read read, Charge charge, bool is_retry);
  Task<> attempt(Read read, Charge& charge, Progress& progress);
  Task<> send_in_chunks(Read read);
  void refuse(const Read& read, Status status, Charge charge);
  void park(Read read, Charge charge);
  Task<> retry_parked_loop();

  Loop& loop_;
  SwapDisk& disk_;
  ClientSocket& socket_;
  Shared& shared_;
  Accounts& accounts_;
  std::function<void(uint64_t)> on_failure_;
  std::deque<Read> parked_;
  Scope running_;
  Scope retrying_;  // Empty unless reads are parked.
};

}  // namespace tierswap::nbd
