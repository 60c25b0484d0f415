// Gathers a host's reads of records from one node while that node is late, so that they travel as
// one packet and come back as one. A link or a node that is limited by packets then does more the
// further it falls behind (journal/2992). No read waits here while the node answers promptly.
// The gate belongs to the shard's loop.
#pragma once

#include "io/signal.h"

namespace tierswap {

class ReadGate {
 public:
  explicit ReadGate(Loop& loop) : loop_(loop), opened_(loop) {}
  ~ReadGate();

  // Returns when the read may be sent. Those that have waited return in one callback of the loop.
  Task<> pass();
  // Call it when a read has ended, however it did.
  void note_end(Time sent_at);

 private:
  void open();

  Loop& loop_;
  Time awaited_since_ = kNever;      // When the read was sent that the next ones wait for.
  std::optional<TimerId> patience_;  // Set while reads wait.
  Signal opened_;
};

}  // namespace tierswap
