#include "pool/repair/splice.h"

#include <algorithm>
#include <vector>

#include "base/limits.h"
#include "format/segment.h"
#include "pool/repair/tuning.h"

namespace tierswap {
namespace {

// Where each stretch of differing bytes begins. Damage often ends with a sector, so none spans two.
std::vector<size_t> differences(ByteView first, ByteView second) {
  std::vector<size_t> starts;
  for (size_t at = 0, last = 0; at < first.size(); ++at) {
    if (first[at] == second[at]) continue;
    if (starts.empty() || at > last + tuning::kSpliceGapBytes ||
        at / kSectorSize != last / kSectorSize)
      starts.push_back(at);
    last = at;
  }
  return starts;
}

}  // namespace

// Each copy is usually wrong in one or two places, so the choices that change from one copy to the
// other least often come first. Swapping the ends of the two at a cut makes one such change.
std::optional<Bytes> splice(ByteView first, ByteView second, uint32_t right_checksum) {
  std::vector<size_t> cuts = differences(first, second);
  if (!cuts.empty()) cuts.erase(cuts.begin());
  uint32_t tries = 0;
  for (size_t changes = 1; changes <= cuts.size(); ++changes) {
    std::vector<char> is_used(cuts.size());
    std::fill_n(is_used.begin(), changes, 1);
    do {
      if ((tries += 2) > tuning::kMaxSpliceTries) return {};
      Bytes one(first);
      Bytes other(second);
      for (size_t i = 0; i < cuts.size(); ++i) {
        if (is_used[i]) std::swap_ranges(&one[cuts[i]], one.data() + one.size(), &other[cuts[i]]);
      }
      if (block_checksum(one) == right_checksum) return one;
      if (block_checksum(other) == right_checksum) return other;
    } while (std::ranges::prev_permutation(is_used).found);
  }
  return {};
}

MergedBlock merge_records(Serial name, ByteView image, uint32_t slots, ByteRange range,
                          ByteView theirs) {
  const Bytes with_theirs = Bytes(image).replace(range.offset, range.length, theirs);
  const SegmentView own(name, image, slots);
  const SegmentView other(name, with_theirs, slots);
  const auto copy = [&](ByteView source, uint64_t offset, uint64_t length, Bytes& block) {
    const uint64_t from = std::max(offset, range.offset);
    const uint64_t to = std::min(offset + length, range.offset + range.length);
    if (from < to) source.copy(&block[from - range.offset], to - from, from);
  };
  const uint64_t summary = image.size() - summary_bytes(own.slots());
  MergedBlock merged{Bytes(theirs), Bytes(image.substr(range.offset, range.length))};
  for (uint32_t number = 0; number < own.slots(); ++number) {
    const std::optional<SlotSummary> slot = own.slot(number);
    if (slot || is_unused_slot(image.substr(summary), number))
      copy(image, summary + summary_bytes(number), summary_bytes(1), merged.likeliest);
    if (!slot || slot->offset >= range.offset + range.length ||
        slot->offset + slot->record_bytes <= range.offset)
      continue;
    if (own.has_record(number, *slot)) {
      copy(image, slot->offset, slot->record_bytes, merged.likeliest);
    } else if (other.has_record(number, *slot)) {
      copy(with_theirs, slot->offset, slot->record_bytes, merged.safest);
    }
  }
  return merged;
}

bool take_from_variants(Bytes& image, ByteRange range, const Variants& variants,
                        const std::function<bool()>& is_right) {
  if (is_right()) return true;
  const Bytes own = image.substr(range.offset, range.length);
  for (uint32_t combination = 1; combination < kMaxVariantsOfRead; ++combination) {
    uint32_t rest = combination;
    for (const auto& [offset, versions] : variants) {
      if (versions.empty()) continue;
      const uint64_t from = std::max(offset, range.offset);
      const uint64_t to = std::min(offset + versions.begin()->size(), range.offset + range.length);
      if (from >= to) continue;
      const size_t choice = rest % (versions.size() + 1);
      rest /= versions.size() + 1;
      if (choice > 0)
        std::next(versions.begin(), static_cast<ptrdiff_t>(choice - 1))
            ->copy(&image[from], to - from, from - offset);
    }
    if (rest == 0 && is_right()) return true;
    own.copy(&image[range.offset], own.size());
    if (rest > 0) break;
  }
  return false;
}

// Such a segment has its records end to end. A slot that fits the record here comes first, so that
// one liar among the peers cannot have that record replaced.
void take_slots(Serial name, Bytes& image, uint32_t slots, const Variants& variants) {
  const SegmentView view(name, image, slots);
  for (uint32_t number = 0; number < view.slots(); ++number) {
    const ByteRange place{image.size() - summary_bytes(view.slots() - number), summary_bytes(1)};
    const SlotSummary before =
        number > 0 ? view.slot(number - 1).value_or(SlotSummary{}) : SlotSummary{};
    for (const bool must_fit_record : {true, false}) {
      if (view.slot(number)) break;
      take_from_variants(image, place, variants, [&] {
        const std::optional<SlotSummary> slot = view.slot(number);
        return slot && slot->offset == before.offset + before.record_bytes &&
               (!must_fit_record || view.has_record(number, *slot));
      });
    }
  }
}

std::vector<uint32_t> take_records(Serial name, Bytes& image, uint32_t slots,
                                   const Variants& variants) {
  const SegmentView view(name, image, slots);
  std::vector<uint32_t> lacking;
  for (uint32_t number = 0; number < view.slots(); ++number) {
    const std::optional<SlotSummary> slot = view.slot(number);
    if (slot && !take_from_variants(image, {slot->offset, slot->record_bytes}, variants,
                                    [&] { return view.has_record(number, *slot); }))
      lacking.push_back(number);
  }
  return lacking;
}

}  // namespace tierswap
