// Converts serials and disk marks to and from their encoded form.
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

inline DiskMark decode(const pb::DiskMark& mark) { return {mark.incarnation(), mark.commits()}; }

inline pb::DiskMark encode(DiskMark mark) {
  pb::DiskMark encoded;
  encoded.set_incarnation(mark.incarnation);
  encoded.set_commits(mark.commits);
  return encoded;
}

}  // namespace tierswap
