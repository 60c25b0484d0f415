// The part of a shard's counts that is recent enough to ask for an operator.
#pragma once

#include "base/limits.h"
#include "format/status.pb.h"
#include "host/stats.h"
#include "io/growth.h"
#include "journal/journal.h"

namespace tierswap {

class RecentTroubles {
 public:
  RecentTroubles(Loop& loop, const ShardStats& stats, const Journal& journal)
      : refused_(loop, kTroubleWindow, [&] { return stats.refused; }),
        lost_reads_(loop, kTroubleWindow, [&] { return stats.lost_reads; }),
        corruptions_(loop, kTroubleWindow, [&] { return stats.corrupt_reads; }),
        pingpong_(loop, kTroubleWindow, [&] { return stats.pingpong_bytes; }),
        written_(loop, kTroubleWindow, [&] { return journal.written_bytes(); }) {}

  pb::Troubles report() const {
    pb::Troubles troubles;
    troubles.set_refused(refused_.lately());
    troubles.set_lost_reads(lost_reads_.lately());
    troubles.set_corruptions(corruptions_.lately());
    troubles.set_pingpong_bytes(pingpong_.lately());
    troubles.set_nvm_written_bytes(written_.lately());
    return troubles;
  }

 private:
  Growth refused_;
  Growth lost_reads_;
  Growth corruptions_;
  Growth pingpong_;
  Growth written_;
};

}  // namespace tierswap
