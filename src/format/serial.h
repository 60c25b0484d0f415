// Converts serials and commit counters to and from their Protocol Buffers messages.
#pragma once

#include "base/ids.h"
#include "format/common.pb.h"

namespace tierswap {

inline Serial decode(const pb::Serial& serial) { return {Epoch{serial.epoch()}, serial.count()}; }

inline pb::Serial encode(Serial serial) {
  pb::Serial encoded;
  encoded.set_epoch(std::to_underlying(serial.epoch));
  encoded.set_count(serial.count);
  return encoded;
}

inline CommitCounter decode(const pb::CommitCounter& counter) {
  return {counter.incarnation(), counter.commits(), MachineId{counter.machine()},
          counter.unchanged_since_incarnation(), counter.unchanged_since_commits()};
}

inline pb::CommitCounter encode(CommitCounter counter) {
  pb::CommitCounter encoded;
  encoded.set_incarnation(counter.incarnation);
  encoded.set_commits(counter.commits);
  encoded.set_machine(std::to_underlying(counter.machine));
  encoded.set_unchanged_since_incarnation(counter.unchanged_since_incarnation);
  encoded.set_unchanged_since_commits(counter.unchanged_since_commits);
  return encoded;
}

}  // namespace tierswap
