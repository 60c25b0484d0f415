#include "host/store/dram_tier.h"

#include "host/store/tuning.h"

namespace tierswap {
namespace {

constexpr uint64_t kMapBytes = 48;  // An estimate of what an item costs in the hash table.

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
  saved_ += std::max(typical_latency_[std::to_underlying(home)] - typical, Duration::zero());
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

std::optional<ByteView> DramTier::find(Version version) const {
  const Positions& positions = positions_[table_of(version)];
  const auto found = positions.find(version);
  if (found == positions.end()) return {};
  return ByteView(items_[found->second].packed);
}

std::optional<PackedPage> DramTier::copy_of(Version version) const {
  const std::scoped_lock lock(mutex_);
  return find(version).transform([](ByteView packed) { return PackedPage{Bytes(packed)}; });
}

void DramTier::offer(VmState& vm, PageNo page, const PackedPage& contents) {
  const Version version = vm.table.get(page).version;
  if (version == Version::none) return;
  if (find(version)) return update_heat(vm, page);
  const Time now = loop_.now();
  while (!has_room_for(contents)) {
    if (items_.empty()) return;
    const auto [victim, warmth] = coldest_of_a_sample(now);
    if (warmth > vm.warmth(page, now)) return;
    erase(victim);
  }
  used_bytes_ += cost(contents.bytes.size());
  ++vm.dram_pages;
  Item item{
      version, &vm, vm.table.heat_or_none(page), {contents.bytes.begin(), contents.bytes.end()}};
  const std::scoped_lock lock(mutex_);
  positions_[table_of(version)][version] = items_.size();
  items_.push_back(std::move(item));
}

void DramTier::update_heat(const VmState& vm, PageNo page) {
  const Version version = vm.table.get(page).version;
  const Positions& positions = positions_[table_of(version)];
  const auto found = positions.find(version);
  if (found != positions.end()) items_[found->second].heat = vm.table.heat_or_none(page);
}

void DramTier::erase(Version version) {
  Positions& positions = positions_[table_of(version)];
  const auto found = positions.find(version);
  if (found == positions.end()) return;
  Item& item = items_[found->second];
  used_bytes_ -= cost(item.packed.size());
  --item.vm->dram_pages;
  const std::scoped_lock lock(mutex_);
  positions_[table_of(items_.back().version)].at(items_.back().version) = found->second;
  std::swap(item, items_.back());
  items_.pop_back();
  positions.erase(found);
}

// The allocator rounds odd sizes up, by a sixteenth on average.
uint64_t DramTier::cost(uint64_t packed_bytes) {
  const uint64_t rounding = packed_bytes == kPageSize ? 0 : packed_bytes / 16;
  return packed_bytes + rounding + sizeof(Item) + kMapBytes;
}

std::pair<Version, float> DramTier::coldest_of_a_sample(Time now) {
  // Three separate passes let the CPU's cache misses overlap.
  std::array<const Item*, tuning::kDramEvictionSamplePages> sample;
  for (const Item*& item : sample) item = &items_[random_() % items_.size()];
  for (const Item* item : sample) __builtin_prefetch(item);
  std::pair<Version, float> coldest{Version::none, 0};
  for (const Item* item : sample) {
    const float warmth =
        item->vm->ranking->warmth(item->heat, record_bytes(item->packed.size()), now);
    if (coldest.first == Version::none || warmth < coldest.second)
      coldest = {item->version, warmth};
  }
  return coldest;
}

}  // namespace tierswap
