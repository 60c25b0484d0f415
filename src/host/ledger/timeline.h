// A rollback marker lets a daemon restart without asking anybody, but it may have gone back with
// the disk. That disk's own commits then take the numbers of those that it lacks. So the disk notes
// where each of its runs has ended, as a database's timeline does, and a head that has got further
// in the same run is of another history. These functions do no I/O.
#pragma once

#include <ranges>

#include "format/host.pb.h"
#include "format/serial.h"
#include "host/ledger/tuning.h"

namespace tierswap {

// For a restart of the run with the state `earlier`.
inline void extend_timeline(const pb::HostChange::StartState& earlier, CommitCounter disk,
                            pb::HostChange::StartState& next) {
  const int surplus = std::max(0, earlier.runs_size() + 1 - tuning::kRememberedRuns);
  for (const auto& run : earlier.runs() | std::views::drop(surplus)) *next.add_runs() = run;
  *next.add_runs() = encode(Serial{make_epoch(disk.incarnation, earlier.boot()), disk.commits});
}

// The epoch of the last run that the disk shares with the head, if that has a change which the disk
// lacks although it is of the disk's own incarnation.
inline std::optional<Epoch> fork_from(const pb::LedgerHead& head,
                                      const pb::HostChange::StartState& state, CommitCounter disk) {
  const CommitCounter change = decode(head.counter()).last_change();
  if (change.incarnation != disk.incarnation) return {};
  const Epoch epoch{head.number().epoch()};
  Serial run{make_epoch(disk.incarnation, state.boot()), disk.commits};
  for (const pb::Serial& earlier : std::views::reverse(state.runs())) {
    if (run.epoch > epoch) run = decode(earlier);
  }
  return change.commits > run.count ? std::optional(run.epoch) : std::nullopt;
}

}  // namespace tierswap
