#include "host/swap/sealed_page.h"

#include "format/checksum.h"

namespace tierswap {

JoinedRecords::JoinedRecords(std::span<const ByteView> records) : count(records.size()) {
  for (const ByteView record : records) record_bytes += record.size();
  blocks.reserve(round_up(record_bytes, kPageSize));
  for (const ByteView record : records) blocks += record;
  blocks.resize(round_up(record_bytes, kPageSize));
  sum = checksum(blocks);
}

}  // namespace tierswap
