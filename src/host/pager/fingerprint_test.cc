#include "host/pager/fingerprint.h"

#include <cstring>
#include <map>

#include "host/pager/endpoint_fixture_test.h"

namespace tierswap {
namespace {

// Pages that hold these first words, and then zeros, have the same fingerprint.
std::pair<uint64_t, uint64_t> colliding_words() {
  std::map<Fingerprint, uint64_t> seen;
  Bytes page(kPageSize, '\0');
  for (uint64_t word = 1;; ++word) {
    std::memcpy(page.data(), &word, sizeof word);
    const auto [earlier, is_new] = seen.emplace(fingerprint_of(page), word);
    if (!is_new) return {earlier->second, word};
  }
}

using FingerprintTest = EndpointFixture;

TEST_F(FingerprintTest, AChangeThatKeepsTheFingerprintIsSaved) {
  const auto [before, after] = colliding_words();
  attach();
  word(0) = before;
  push_out_all_below(1);
  ASSERT_EQ(uint64_t{word(0)}, before);
  word(0) = after;
  push_out_all_below(1);
  EXPECT_EQ(uint64_t{word(0)}, after);
}

}  // namespace
}  // namespace tierswap
