// One client's connection, once its handshake is done. The VM's export owns it, on the VM's thread.
//
// Requests run concurrently and are answered as they finish. Reads and changes (writes and trims)
// are charged to separate budgets of the VM, and a session stops reading its socket while the next
// request does not fit its budget. Destroying a session drops all its unfinished work.
#pragma once

#include "host/nbd/incoming_copy.h"
#include "host/nbd/pause_note.h"
#include "host/nbd/read_queue.h"

namespace tierswap::nbd {

class Session {
 public:
  // What the sessions of one export have in common.
  struct Shared {
    SwapDisk disk;
    IncomingCopy copy;
    PauseNote pause;
    Budget changes;
    ReadQueue::Shared reads;
    Signal session_ended;
    std::vector<const Session*> sessions;
    uint64_t sessions_begun = 0;
    // The number of the session that made the last change. Zero once another has begun a read.
    uint64_t last_changed_by = 0;
  };

  // `unused` is what the client sent after its handshake.
  Session(LinuxLoop& loop, Shared& shared, int socket, ByteView unused, bool is_hypervisor);
  ~Session();

  // Returns when either side has hung up.
  Task<> run();

 private:
  // A write's chunks share one, and the last of them to end sends the reply.
  struct Write {
    Status status = Status::ok;
    uint32_t running = 0;
    bool all_arrived = false;
  };

  Task<> serve_connection();
  Task<> request_loop();
  Task<> finish_requests();
  bool may_change();
  bool may_read(const Request& read);
  OnTimeout on_timeout() const;
  bool has_running_guest() const { return is_hypervisor_ && shared_.copy.has_guest_arrived(); }
  void note_failure(uint64_t offset);
  void answer(const Request& request, Status status, Charge charge);

  Task<> serve(Chunk chunk, Charge charge);  // Copies the chunk's data before it first waits.
  Task<> write(const Chunk& chunk, Charge charge);

  LinuxLoop& loop_;
  Shared& shared_;
  uint64_t number_;
  bool is_hypervisor_;
  bool has_asked_for_room_ = false;  // For zeros, with NO_HOLE.
  uint64_t writes_begun_ = 0;

  std::shared_ptr<Write> arriving_;
  Budget::Account changes_;  // Flushes and invalid requests are charged here too.
  ReadQueue::Accounts read_accounts_;
  ClientSocket socket_;
  ReadQueue reads_;
  Scope scope_;
};

}  // namespace tierswap::nbd
