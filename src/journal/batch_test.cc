#include "journal/batch.h"

#include <gtest/gtest.h>

#include "format/checksum.h"

namespace tierswap {
namespace {

TEST(Batch, ListsEveryByteOfInterleavedRunsOnce) {
  constexpr std::array<uint64_t, 2> kStarts{0, kMiB};
  Bytes expected(2 * kMiB, '\0');
  Batch batch;
  std::array<uint64_t, 2> ends = kStarts;
  for (uint64_t i = 1; i < 200; ++i) {
    const Bytes record(i == 100 ? 100 * kKiB : 37 * i, static_cast<char>(i));
    batch.write(ends[i % 2], record);
    expected.replace(ends[i % 2], record.size(), record);
    ends[i % 2] += record.size();
  }
  batch.close_data();

  Bytes disk(expected.size(), '\0');
  for (const NvmWrite& it : batch.writes) disk.replace(it.offset, it.data.size(), it.data);
  EXPECT_TRUE(disk == expected);
  uint64_t listed = 0;
  for (const auto& data : batch.commit.data()) {
    EXPECT_EQ(data.checksum(), checksum(disk.substr(data.offset(), data.length())));
    listed += data.length();
  }
  EXPECT_EQ(listed, ends[0] + ends[1] - kStarts[1]);
}

}  // namespace
}  // namespace tierswap
