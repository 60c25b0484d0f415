#include "host/store/dram_tier.h"

#include "host/store/tuning.h"

namespace tierswap {
namespace {

constexpr uint64_t kMapBytes = 32;  // An estimate of what a page costs in the hash table.

}  // namespace

// Guests that outlived the last daemon may hold all but the minimum, so it starts with that.
DramTier::DramTier(Loop& loop, MemoryBudget& budget, uint64_t max_bytes)
    : loop_(loop),
      max_pages_(static_cast<int64_t>(max_bytes / kPageSize)),
      min_pages_(max_pages_ /
                 (budget.sharing() == Sharing::none ? 1 : tuning::kDramTierPerMinimum)),
      capacity_bytes_(min_pages_ * kPageSize),
      positions_(std::bit_ceil(max_bytes / tuning::kDramBytesPerHashTable)),
      random_(loop.random()),
      membership_(budget, *this, true) {}

void DramTier::describe(MemoryShare& share) const {
  share.entitlement = share.maximum = max_pages_;
  share.minimum = min_pages_;
}

void DramTier::note_swap_in(Tier from, Tier home, Duration took) {
  Duration& typical = typical_latency_[std::to_underlying(from)];
  typical += (std::min(took, tuning::kMaxSwapInLatencySample) - typical) / 64;
  if (from != Tier::dram) return;
  const Duration quicker_by = typical_latency_[std::to_underlying(home)] - typical;
  saved_ += std::max(quicker_by - tuning::kDramTierHitPrice, Duration::zero());
}

// The coldest of its pages, which are what it would give up, save less than the average one.
void DramTier::measure(MemoryShare& share, Duration elapsed) {
  const double average = seconds(std::exchange(saved_, {})) / seconds(elapsed) /
                         (static_cast<double>(used_bytes_) / kPageSize + 1);
  share.gain += (average * tuning::kDramTierMarginalShare - share.gain) / 32;
  share.unmet = limit() / 64 - static_cast<int64_t>((capacity_bytes_ - used_bytes_) / kPageSize);
}

void DramTier::move_limit_to(int64_t pages) {
  const Time now = loop_.now();
  const uint64_t wanted = pages * kPageSize;
  for (int dropped = 0; used_bytes_ > wanted && dropped < tuning::kMaxDramDropsPerRound;
       ++dropped) {
    erase(coldest_of_a_sample(now).first);
  }
  capacity_bytes_ = std::max(wanted, round_up(used_bytes_, kPageSize));
}

CachedPage* DramTier::find_page(Version version) const {
  const Positions& positions = positions_[table_of(version)];
  const auto found = positions.find(version);
  return found == positions.end() ? nullptr : found->second;
}

CachedPage* DramTier::find_page(const VmState& vm, Version version) const {
  CachedPage* page = find_page(version);
  return page && page->vm == &vm ? page : nullptr;
}

std::optional<ByteView> DramTier::find(const VmState& vm, Version version) const {
  const CachedPage* page = find_page(vm, version);
  return page ? std::optional(page->packed()) : std::nullopt;
}

std::optional<PackedPage> DramTier::copy_of(const VmState& vm, Version version) const {
  const std::scoped_lock lock(mutex_);
  return find(vm, version).transform([](ByteView packed) { return PackedPage{Bytes(packed)}; });
}

void DramTier::offer(VmState& vm, PageNo page, const PackedPage& contents) {
  const Version version = vm.table.get(page).version;
  if (version == Version::none) return;
  if (find_page(version)) return update_heat(vm, page);
  const Time now = loop_.now();
  while (!has_room_for(contents)) {
    if (slots_.count() == 0) return;
    const auto [victim, warmth] = coldest_of_a_sample(now);
    if (warmth > vm.warmth(page, now)) return;
    erase(victim);
  }
  used_bytes_ += cost(contents.bytes.size());
  ++vm.dram_pages;
  const auto length = static_cast<uint32_t>(contents.bytes.size());
  CachedPage& added =
      slots_.push({version, &vm, vm.table.heat_or_none(page), length}, contents.bytes);
  const std::scoped_lock lock(mutex_);
  positions_[table_of(version)][version] = &added;
}

void DramTier::update_heat(const VmState& vm, PageNo page) {
  if (CachedPage* cached = find_page(vm, vm.table.get(page).version))
    cached->heat = vm.table.heat_or_none(page);
}

void DramTier::erase(const VmState& vm, Version version) {
  if (find_page(vm, version)) erase(version);
}

void DramTier::erase(Version version) {
  CachedPage* hole = find_page(version);
  if (!hole) return;
  const uint32_t length = hole->length;
  used_bytes_ -= cost(length);
  --hole->vm->dram_pages;
  {
    const std::scoped_lock lock(mutex_);
    Positions& positions = positions_[table_of(version)];
    positions.erase(version);
    if (positions.bucket_count() > 4 * positions.size() + 64) positions.rehash(0);
  }
  if (const CachedPage& last = slots_.last_of(length); &last != hole) {
    CacheSlots::copy(last, *hole);
    const std::scoped_lock lock(mutex_);
    positions_[table_of(last.version)].at(last.version) = hole;
  }
  slots_.pop(length);
}

uint64_t DramTier::cost(uint64_t packed_bytes) {
  return CacheSlots::bytes_for(packed_bytes) + kMapBytes;
}

std::pair<Version, float> DramTier::coldest_of_a_sample(Time now) {
  // Two separate passes let the CPU's cache misses overlap.
  std::array<const CachedPage*, tuning::kDramEvictionSamplePages> sample;
  for (const CachedPage*& page : sample) {
    page = &slots_.at(random_() % slots_.count());
    __builtin_prefetch(page);
  }
  std::pair<Version, float> coldest{Version::none, 0};
  for (const CachedPage* page : sample) {
    const float warmth = page->vm->ranking->warmth(page->heat, record_bytes(page->length), now);
    if (coldest.first == Version::none || warmth < coldest.second)
      coldest = {page->version, warmth};
  }
  return coldest;
}

}  // namespace tierswap
