// One client's connection, from the handshake on. Requests run side by side and are answered as
// they end. A session stops reading while it holds its allowance of memory, so a client that takes
// no replies holds up only itself. Destroying a session drops all its unfinished work.
#pragma once

#include "front/nbd/client_socket.h"
#include "front/nbd/request_parser.h"
#include "front/nbd/swap_disk.h"
#include "front/tenancy.h"

namespace tierswap::nbd {

class Session {
 public:
  // What the sessions of one export have in common.
  struct Shared {
    SwapDisk disk;
    Tenancy& tenancy;
    Borrowed& borrowed;
    uint64_t sessions_begun = 0;
    uint64_t last_changer = 0;       // The number of the session that made the last change.
    Session* long_reader = nullptr;  // The one that may be over its allowance.
  };

  Session(LinuxLoop& loop, Shared& shared, Fd socket);
  ~Session();

  // Returns when either side has hung up.
  Task<> run();

  bool is_negotiating() const { return negotiating_; }
  void hang_up() { socket_.hang_up(); }

 private:
  // A write's pieces share one, and the last of them to end sends the reply.
  struct Write {
    Status status = Status::ok;
    uint32_t running = 0;
    bool all_arrived = false;
  };

  Task<> converse();
  Task<bool> negotiate();
  Task<> take_requests();
  Task<> become_long_reader();
  bool may_change();

  Task<> serve(Piece piece);  // Copies the piece's data before it first waits.
  Task<> read(const Request& request);
  Task<> write(const Piece& piece);

  LinuxLoop& loop_;
  Shared& shared_;
  uint64_t number_;
  bool negotiating_ = true;
  uint32_t reads_running_ = 0;
  uint64_t writes_begun_ = 0;

  std::shared_ptr<Write> arriving_;
  Allowance allowance_;
  ClientSocket socket_;
  Scope scope_;
};

}  // namespace tierswap::nbd
