// The segments on this node's disk. An addition or a drop is *pending* at first. It is durable, and
// shows in the PoolState, after the journal's next commit.
//
// Invariants: a segment's bytes change only with its generation, and that only rises. Its space
// counts as used from when it is added until its drop is durable. Dropping needs no space.
#pragma once

#include <set>

#include "format/messages.pb.h"
#include "pool/store/pool_state.h"
#include "pool/store/read_queue.h"
#include "pool/store/signature_samples.h"

namespace tierswap {

// Small, so that rounding a segment up wastes little; larger on a large disk, to bound the index.
uint64_t pool_extent_bytes(uint64_t disk_bytes);

pb::Hole hole_at(ByteRange range, uint32_t right_checksum);
// Whether each is a block of some node, and they ascend. That bounds the work for each copy.
bool has_possible_holes(const pb::PutSegment& copy);
bool touches_a_hole(const pb::PutSegment& copy, ByteRange range);

// A block of a segment, as it goes to the disk.
struct NewBlock {
  uint32_t checksum = 0;
  SharedBytes padded;  // For its extent. Empty if it has none.
  uint64_t padded_checksum = 0;
};
// Any thread may call these. The second copies only what needs padding.
std::vector<NewBlock> cut_into_blocks(ByteView segment, uint64_t block_bytes,
                                      const Omissions& omitted = {});
std::vector<NewBlock> cut_in_place(const SharedBytes& segment, uint64_t block_bytes);

// Present if a copy is known to have the records of the one that it replaces. It lists
// that one's blocks which stay as variants, since they may yet be needed.
using Completion = std::optional<std::vector<StoredSegment::Variant>>;

class SegmentStore {
 public:
  using Cache = Nvm::Cache;

  SegmentStore(Loop& loop, Nvm& nvm, Journal& journal, PoolState& state)
      : loop_(loop), nvm_(nvm), journal_(journal), state_(state) {}

  // Called just before the journal starts. Until then only read() may be used.
  Task<> claim_extents();

  // `conflict`: it is here already, if only pending or being dropped. But a copy without holes
  // replaces one of a lower generation, in the same commit. With a completion, so does
  // one with holes, or of the same generation. A put without holes need not have its data.
  Result<> add(OwnerId owner, const pb::PutSegment& put, uint64_t bytes,
               std::vector<NewBlock> blocks, bool original, const Completion& completion = {});
  void drop(SegmentKey key);
  // The release must be signed by the segment's owner.
  void add_release(OwnerId owner, const pb::Release& release);
  pb::Release release_of(SegmentKey key, const StoredSegment& segment) const;
  // Writes the copy anew from `image`, without these bytes. The former extents are given up only
  // once the new ones have read right, and reads go on meanwhile. The copy must be at rest.
  Task<Result<>> pack(SegmentKey key, ByteView image, Omissions omitted);
  void on_drop(std::function<void(SegmentKey)> callback) { on_drop_ = std::move(callback); }
  // Called after every change to used_by().
  void on_use_changed(std::function<void(OwnerId)> callback) {
    on_use_changed_ = std::move(callback);
  }

  // Durable, and not being dropped. The pointer is valid until the caller next waits.
  const StoredSegment* find(SegmentKey key) const;
  bool is_pending(SegmentKey key) const;
  // Whether it is found with this generation, and no refill is about to change that.
  bool is_at_rest(SegmentKey key, Serial generation) const;
  void set_changing(SegmentKey key, bool changing);  // For SegmentRefill.
  bool is_changing_variants(SegmentKey key) const { return changing_variants_.contains(key); }
  SignatureSamples& signatures() { return signatures_; }
  pb::Segments list(OwnerId owner, Serial after) const;  // The next few.
  std::optional<SegmentKey> first_after(std::optional<SegmentKey> key) const;
  // The copies whose addition or refill has become durable since the last call, in that order.
  std::vector<SegmentKey> take_new() { return std::exchange(new_, {}); }

  // Does not verify the bytes, and never waits for a commit. `corrupt`: the disk cannot read it.
  // The live records of the generation at the call are right. The other bytes may be of a later
  // one. `variant` counts through the combinations of the blocks' variants, from 0 for none.
  Task<Result<Bytes>> read(SegmentKey key, ByteRange range, Cache cache = Cache::may_answer,
                           uint32_t variant = 0);
  // How many such combinations there are, up to kMaxVariantsOfRead.
  uint32_t combinations(const StoredSegment& segment, ByteRange range) const;
  // The earliest generation that such a read has bytes of.
  StoredSegment::Former origin(const StoredSegment& segment, ByteRange range,
                               uint32_t variant) const;
  const SegmentReadQueue& reads() const { return reads_; }  // Those of read().

  // For checking and mending, block by block. The segment must be one that find() finds.
  ByteRange range_of(const StoredSegment& segment, size_t block) const;
  // As read(), but a sector that cannot be read comes back as zeros.
  Task<Result<Bytes>> salvage(SegmentKey key, ByteRange range, Cache cache = Cache::may_answer,
                              uint32_t variant = 0);
  // So that the next reads of the block get what the device has.
  void forget_cached(const StoredSegment& segment, size_t block);
  // Of the bytes in the range that are stored. Any thread may call this.
  std::vector<ByteRange> on_disk(const StoredSegment& segment, ByteRange range,
                                 uint32_t variant = 0) const;
  static bool is_right(const StoredSegment& segment, size_t block, ByteView data);
  void rewrite(const StoredSegment& segment, size_t block, ByteView data);  // Unless it is packed.
  // Keeps only these of the segment's variants, and adds others as far as extents are free. The
  // segment must be at rest. It does nothing while an earlier such change is pending.
  using NewVariants = std::vector<std::pair<uint32_t, Bytes>>;  // By block.
  void set_variants(SegmentKey key, std::vector<StoredSegment::Variant> kept,
                    const NewVariants& added);

  uint64_t space_for(uint64_t bytes) const { return round_up(bytes, journal_.extent_bytes()); }
  uint64_t used_by(OwnerId owner) const;
  uint64_t segments_of(OwnerId owner) const;        // How many make up used_by().
  uint64_t used_by_originals(OwnerId owner) const;  // The part of used_by() that it has put itself.
  std::vector<OwnerId> owners() const;
  uint64_t used() const { return used_; }
  uint64_t used_by_variants() const { return used_by_variants_; }  // A part of used().

 private:
  struct Usage {
    uint64_t bytes = 0;
    uint64_t original_bytes = 0;
    uint64_t segments = 0;
  };

  void count_in(OwnerId owner, const StoredSegment& segment);
  void release_extents(OwnerId owner, const StoredSegment& segment);
  void note_changed(SegmentKey key, const StoredSegment& former);
  Bytes shorten(OwnerId owner, const pb::Release& release);
  StoredSegment::Block place(NewBlock block);
  void count_variant(OwnerId owner, int sign);
  void release_variants(SegmentKey key, const StoredSegment& former);
  bool is_block(const pb::Hole& hole, uint64_t segment_bytes) const;
  void write(ExtentId extent, NewBlock block);
  void forget(SegmentKey key, const StoredSegment& segment);

  Loop& loop_;
  Nvm& nvm_;
  Journal& journal_;
  PoolState& state_;
  SignatureSamples signatures_{journal_, state_};
  std::set<SegmentKey> present_;  // Pending or durable, and not being dropped.
  std::multiset<SegmentKey>
      dropping_;  // A replacement may be dropped before the drop that made way.
  std::vector<SegmentKey> new_;
  std::set<SegmentKey> changing_;
  std::set<SegmentKey> changing_variants_;
  std::set<ExtentId> inherited_;  // Of copies that are being dropped, by their replacements.
  std::map<OwnerId, Usage> usage_;
  uint64_t used_ = 0;
  uint64_t used_by_variants_ = 0;
  std::function<void(SegmentKey)> on_drop_;
  std::function<void(OwnerId)> on_use_changed_ = [](OwnerId) {};
  SegmentReadQueue reads_{loop_, [this](const SegmentReadQueue::Read& it) {
                            return nvm_.read_ranges(it.runs, it.cache);
                          }};
};

}  // namespace tierswap
