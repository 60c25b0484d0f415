#include "sim/content_id.h"

#include <cstring>

#include "sim/violation.h"

namespace tierswap::sim {
namespace {

// A page is this marker, its ContentId, as many words of noise as the id's low bits say, and zeros.
constexpr ByteView kOpening = "FOR GUEST'S EYES";
constexpr uint64_t kNoiseAt = kOpening.size() + sizeof(ContentId);
constexpr uint64_t kMaxNoise = (kPageSize - kNoiseAt) / sizeof(uint64_t);
constexpr uint64_t kNoiseMask = 0xfff;
constexpr uint64_t kPackingBytes = 48;  // At most, for the zeros and the lengths.

ContentId draw_with_noise(Random& random, uint64_t words) {
  return (random.next() >> 16 & ~kNoiseMask) | words;
}

}  // namespace

ContentId draw_content(Random& random, double dense) {
  const uint64_t noise = random.chance(dense) ? kMaxNoise : random.spread(1, kMaxNoise);
  return draw_with_noise(random, noise);
}

ContentId draw_content_of_size(Random& random, uint64_t bytes) {
  return draw_with_noise(random, (bytes - kNoiseAt - kPackingBytes) / sizeof(uint64_t));
}

Bytes contents_of(ContentId content) {
  Bytes page(kPageSize, '\0');
  if (content == kZeros) return page;
  kOpening.copy(page.data(), kOpening.size());
  std::memcpy(&page[kOpening.size()], &content, sizeof content);
  for (uint64_t i = 0; i < std::min(content & kNoiseMask, kMaxNoise); ++i) {
    uint64_t word = (content + i) * 0x9e3779b97f4a7c15;
    word = (word ^ word >> 29) * 0xbf58476d1ce4e5b9;
    std::memcpy(&page[kNoiseAt + i * sizeof word], &word, sizeof word);
  }
  return page;
}

uint64_t packed_bytes_of(ContentId content) {
  if (content == kZeros) return 0;
  const uint64_t bytes = kNoiseAt + (content & kNoiseMask) * sizeof(uint64_t) + kPackingBytes;
  return bytes > kPageSize - kPageSize / 16 ? kPageSize : bytes;
}

ContentId content_id_of(ByteView contents) {
  if (contents.size() != kPageSize) violation("a page of {} bytes", contents.size());
  ContentId content = 0;
  std::memcpy(&content, &contents[kOpening.size()], sizeof content);
  if (contents != contents_of(content)) violation("wrong data: a page that no guest wrote");
  return content;
}

ContentId content_id_of(const PackedPage& packed) {
  std::array<char, kPageSize> page;
  if (!unpack(packed.bytes, page)) violation("wrong data: a page that does not unpack");
  return content_id_of(ByteView(page.data(), page.size()));
}

bool shows_plaintext(ByteView bytes) {
  return memmem(bytes.data(), bytes.size(), kOpening.data(), kOpening.size()) != nullptr;
}

}  // namespace tierswap::sim
