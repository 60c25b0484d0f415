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

// Whether another copy of this disk has been started in the same incarnation. Its counters cannot
// be told from this one's. An incarnation that was issued twice counts its boots from another
// point.
inline bool is_later_boot(Epoch other, Epoch own) {
  return std::to_underlying(other) - std::to_underlying(own) <= tuning::kMaxBootsOfAnotherCopy;
}

// Where a head was found. Without either part, it is a copy whose first place is unknown.
struct HeadPlace {
  bool is_root = false;
  std::optional<PoolNodeId> node;
};

// For a restart of the run with the state `earlier`.
inline void extend_timeline(const pb::HostChange::StartState& earlier, CommitCounter disk,
                            pb::HostChange::StartState& next) {
  *next.mutable_runs() = earlier.runs();
  *next.mutable_silences() = earlier.silences();
  *next.add_runs() = encode(Serial{make_epoch(disk.incarnation, earlier.boot()), disk.commits});
}

inline void shorten_timeline(pb::HostChange::StartState& state, int runs) {
  state.mutable_runs()->DeleteSubrange(0, std::max(0, state.runs_size() - runs));
  state.mutable_silences()->DeleteSubrange(0, std::max(0, state.silences_size() - runs));
}

// A daemon that goes back with its machine stays in its run. But while it is cut off from those who
// know better, it passes the lost commits in silence, and its disk notes that.
inline void add_silence(const pb::HostChange::Silence& last, pb::HostChange::StartState& state) {
  auto& silences = *state.mutable_silences();
  if (last.epoch() != 0 && (silences.empty() || silences.rbegin()->epoch() != last.epoch()))
    *silences.Add() = last;
}

inline uint64_t start_of(const pb::HostChange::Silence& silence, HeadPlace place) {
  if (place.is_root && silence.has_in_root_after()) return silence.in_root_after();
  for (int i = 0; i < silence.nodes_size(); ++i) {
    if (PoolNodeId{silence.nodes(i)} == place.node) return silence.on_node_after(i);
  }
  return silence.after();
}

// The run and the commit of the head's last change. A recovery passes that on in its own heads,
// since they replace this one.
inline Serial origin_of(const pb::LedgerHead& head) {
  const CommitCounter change = decode(head.counter()).last_change();
  if (change.incarnation != head.counter().incarnation()) return decode(head.recovered_from());
  return {Epoch{head.number().epoch()}, change.commits};
}

// The epoch of the last run that the disk shares with the head, if that has a change which the disk
// lacks although it is of the disk's own incarnation. Zero if that run is unknown.
inline std::optional<Epoch> fork_from(const pb::LedgerHead& head, HeadPlace place,
                                      const pb::HostChange::StartState& state, CommitCounter disk) {
  const auto last_run_up_to = [&](Epoch epoch) {
    Serial run{make_epoch(disk.incarnation, state.boot()), disk.commits};
    for (const pb::Serial& earlier : std::views::reverse(state.runs())) {
      if (run.epoch > epoch) run = decode(earlier);
    }
    return run;
  };
  const Serial origin = decode(head.recovered_from());
  if (const Serial run = last_run_up_to(origin.epoch);
      incarnation_of(origin.epoch) == disk.incarnation && origin.count > run.count)
    return run.epoch;

  const CommitCounter counter = decode(head.counter());
  if (counter.last_change().incarnation != disk.incarnation) return {};
  const Epoch epoch{head.number().epoch()};
  const Serial run = last_run_up_to(epoch);
  if (counter.last_change().commits > run.count) return run.epoch;
  for (const pb::HostChange::Silence& silence : state.silences()) {
    if (Epoch{silence.epoch()} == epoch &&
        counter.last_change().commits > start_of(silence, place) &&
        counter.commits < silence.before())
      return Epoch{};  // Both sides have that run, so a catalog of it may be either's.
  }
  // A run that had followed this one would have got further.
  if (run.epoch < epoch && is_later_boot(epoch, run.epoch) && counter.commits <= run.count)
    return Epoch{};
  return {};
}

}  // namespace tierswap
