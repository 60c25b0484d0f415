#include "host/nbd/read_queue.h"

namespace tierswap::nbd {
namespace {

uint64_t cost_of(const ReadQueue::Read& read) {
  return std::max<uint64_t>(tuning::kNbdMinChargeBytes, read.length);
}

// The length of a range's first chunk. Chunks are aligned, unless the whole range fits in one.
uint64_t first_chunk_of(uint64_t offset, uint64_t length) {
  if (length <= tuning::kNbdChunkBytes) return length;
  return tuning::kNbdChunkBytes - offset % tuning::kNbdChunkBytes;
}

}  // namespace

Task<> ReadQueue::add(Read read) {
  Budget::Account& account = accounts_.ready;
  const std::optional<PageNo> unreadable = disk_.first_unreadable(read.offset, read.length);
  const bool must_wait =
      unreadable || (loop_.now() < shared_.slow_until &&
                     disk_.needs_pool(read.offset, first_chunk_of(read.offset, read.length)));
  const uint64_t cost = must_wait ? tuning::kNbdMinChargeBytes : cost_of(read);
  while (!account.can_start(cost)) co_await account.wait_for_change();
  if (!must_wait) co_return start(read, false);
  read.awaited = unreadable;
  park(read, Charge(account, cost));
}

void ReadQueue::start(Read read, bool is_retry) {
  Budget::Account& account = is_retry ? accounts_.retried : accounts_.ready;
  const uint64_t cost = account.has_room(cost_of(read)) ? cost_of(read) : tuning::kNbdChunkBytes;
  running_.spawn(serve(read, Charge(account, cost), is_retry));
}

// The pool may fail while the read runs. Then the attempt is cancelled, which frees its buffer.
Task<> ReadQueue::serve(Read read, Charge charge, bool is_retry) {
  const bool is_long = read.length > charge.bytes();
  Progress progress(loop_);
  Scope attempting;
  attempting.spawn(attempt(read, charge, progress));
  for (int rechecks = 1, own_rechecks = 1; !progress.status; ++rechecks, ++own_rechecks) {
    const uint64_t bytes_before = progress.bytes;
    const uint64_t slow_pages_before = disk_.slow_pages();
    co_await progress.ended.wait_for(is_retry ? tuning::kNbdParkedRetryTimeout
                                              : tuning::kNbdReadRecheckInterval);
    if (progress.status || progress.bytes > bytes_before) {
      rechecks = own_rechecks = 0;
      continue;
    }
    read.awaited = disk_.first_unreadable(read.offset, read.length);
    if (!disk_.has_lease()) rechecks = own_rechecks = 0;
    if (disk_.slow_pages() > slow_pages_before) rechecks = 0;
    const bool is_stuck = !is_retry && rechecks >= tuning::kNbdRechecksBeforeParking;
    if (read.awaited || is_stuck) co_return park(read, std::move(charge));
    if (!is_retry && own_rechecks >= tuning::kNbdRechecksBeforeParking)
      shared_.slow_until = loop_.now() + 2 * tuning::kNbdReadRecheckInterval;
  }
  if (!is_long || progress.status != Status::ok) co_return;
  // A long reply holds back the connection's others, so it must not begin if a page that was
  // verified has since become unreachable.
  if (!is_retry && (read.awaited = disk_.first_unreadable(read.offset, read.length))) {
    co_return park(read, std::move(charge));
  }
  co_await send_in_chunks(read);
}

// Sends the reply, unless the read is long and will succeed.
Task<> ReadQueue::attempt(Read read, Charge& charge, Progress& progress) {
  const bool is_long = read.length > charge.bytes();
  Bytes reply = reply_header(read.cookie, Status::ok);
  if (!is_long) reply.resize(kReplyBytes + read.length);
  Status status = Status::ok;
  while (status == Status::ok && progress.bytes < read.length) {
    const uint64_t offset = read.offset + progress.bytes;
    const uint64_t length = first_chunk_of(offset, read.length - progress.bytes);
    Task<Result<>> reading =
        is_long
            ? disk_.verify(offset, length)
            : disk_.read(offset, std::span(reply).subspan(kReplyBytes + progress.bytes, length));
    if (!co_await reading) status = Status::io;
    progress.bytes += length;
  }
  progress.status = status;
  progress.ended.notify();
  if (status == Status::io) {
    refuse(read, Status::io, std::move(charge));
  } else if (is_long) {
    co_return;
  } else if (running_.size() == 1 && socket_.input().empty()) {
    socket_.send_at_once(std::move(reply), std::move(charge));
  } else {
    // With many reads in flight, it is faster to send their replies in one system call.
    socket_.send(std::move(reply), std::move(charge));
  }
}

// A page that was lost since it was verified can only be reported by hanging up.
Task<> ReadQueue::send_in_chunks(Read read) {
  co_await socket_.begin_long_reply();
  socket_.send_part(reply_header(read.cookie, Status::ok));
  for (uint64_t offset = read.offset, end = offset + read.length; offset < end;) {
    Bytes chunk(first_chunk_of(offset, end - offset), '\0');
    if (!co_await disk_.read(offset, chunk)) co_return socket_.hang_up();
    offset += chunk.size();
    socket_.send_part(std::move(chunk));
    co_await socket_.all_sent();
  }
  socket_.end_long_reply();
}

void ReadQueue::refuse(const Read& read, Status status, Charge charge) {
  on_failure_(read.offset);
  socket_.send(reply_header(read.cookie, status), std::move(charge));
}

// Beyond the bound a read fails with ENOMEM. The alternative, to stop reading the socket, would
// block writes too.
void ReadQueue::park(Read read, Charge charge) {
  if (shared_.parked >= tuning::kNbdMaxParkedReads) {
    return refuse(read, Status::no_memory, std::move(charge));
  }
  ++shared_.parked;
  parked_.push_back(read);
  if (retrying_.size() == 0) retrying_.spawn(retry_parked_loop());
}

// The read that is being looked at stays at the front, and so stays counted, through every wait.
Task<> ReadQueue::retry_parked_loop() {
  while (!parked_.empty()) {
    co_await loop_.sleep(tuning::kNbdReadRecheckInterval);
    for (size_t left = parked_.size(); left > 0; --left) {
      const Read read = parked_.front();
      const bool is_readable = read.awaited && disk_.is_readable(*read.awaited);
      Budget::Account& account = is_readable ? accounts_.ready : accounts_.retried;
      while (is_readable && !account.can_start(cost_of(read))) co_await account.wait_for_change();
      parked_.pop_front();
      if (account.can_start(cost_of(read))) {
        --shared_.parked;
        start(read, !is_readable);
      } else {
        parked_.push_back(read);
      }
      if (is_readable || left % tuning::kNbdParkedChecksPerTurn == 0) co_await loop_.yield();
    }
  }
}

}  // namespace tierswap::nbd
