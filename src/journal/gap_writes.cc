#include "journal/gap_writes.h"

#include <algorithm>
#include <bit>

#include "base/rare_path.h"
#include "format/checksum.h"

namespace tierswap {
namespace {

// Writes to one gap that follow each other.
struct Piece {
  uint64_t begin() const { return writes.front()->offset; }
  uint64_t end() const { return writes.back()->offset + writes.back()->data.size(); }
  uint64_t gap_end() const { return writes.front()->gap_end; }
  GapEdges& edges() const { return *writes.front()->edges; }
  bool reaches_last_block() const {
    return end() % kBlockSize != 0 && block_of(end()) == block_of(gap_end());
  }

  std::span<const GapWrite* const> writes;
};

// Pieces whose blocks overlap or touch, which the disk takes as one write.
struct Run {
  uint64_t begin() const { return block_of(pieces.front().begin()); }
  uint64_t end() const { return round_up(pieces.back().end(), kBlockSize); }

  std::span<const Piece> pieces;
};

// Cuts the items into groups of neighbours.
template <class Group, class Item>
std::vector<Group> grouped(const std::vector<Item>& items, auto belong_together) {
  std::vector<Group> groups;
  for (size_t first = 0, end = 1; first < items.size(); ++end) {
    if (end < items.size() && belong_together(items[end - 1], items[end])) continue;
    groups.push_back({std::span(items).subspan(first, end - first)});
    first = end;
  }
  return groups;
}

// `blocks` are the whole ones that the piece lies in. An earlier piece may have begun the first.
void copy_piece(const Piece& piece, std::span<char> blocks, bool begins_block) {
  const GapEdges& edges = piece.edges();
  const size_t before = piece.begin() % kBlockSize;
  if (begins_block && before > 0) std::copy_n(edges.first->begin(), before, blocks.begin());
  auto at = blocks.subspan(before).begin();
  for (const GapWrite* write : piece.writes) at = std::ranges::copy(write->data, at).out;
  if (piece.reaches_last_block()) {
    std::ranges::copy(std::span(*edges.last).subspan(piece.end() % kBlockSize), at);
  } else {
    std::fill(at, blocks.end(), '\0');
  }
}

// A later commit may write either block again, for this gap or for its neighbour.
void update_edges(const Piece& piece, ByteView blocks) {
  GapEdges& edges = piece.edges();
  const size_t before = piece.begin() % kBlockSize;
  const size_t in_first = std::min(piece.end() - piece.begin(), kBlockSize - before);
  if (before > 0) blocks.copy(edges.first->data() + before, in_first, before);
  const size_t in_last = piece.end() % kBlockSize;
  if (in_last == 0 || (before > 0 && blocks.size() == kBlockSize)) return;
  edges.first = piece.reaches_last_block() ? edges.last : std::make_shared_for_overwrite<Block>();
  blocks.copy(edges.first->data(), in_last, blocks.size() - kBlockSize);
}

// Neither checksum covers the free bytes after the data. The next commit may put a record there,
// and if it is torn this one must still be whole. Returns the bytes of the piece's sectors.
uint64_t list(const Piece& piece, ByteView blocks, pb::Commit& commit) {
  const uint64_t sectors_begin = piece.begin() - piece.begin() % kSectorSize;
  const uint64_t sectors_end = round_up(piece.end(), kSectorSize);
  const ByteView sectors = blocks.substr(sectors_begin % kBlockSize, sectors_end - sectors_begin);
  pb::Commit::Data& data = *commit.add_data();
  data.set_offset(piece.begin());
  data.set_length(piece.end() - piece.begin());
  data.set_checksum(checksum(blocks.substr(piece.begin() % kBlockSize, data.length())));
  data.set_free_bytes(std::min(sectors_end, piece.gap_end()) - piece.end());
  data.set_edge_checksum(edge_checksum(data, sectors));
  return sectors.size();
}

}  // namespace

SharedBytes BlockBuffer::take(size_t size) {
  if (memory_.use_count() != 1 || memory_->size() < size)
    memory_ = std::make_shared<SharedBytes>(SharedBytes::aligned(std::bit_ceil(size)));
  return {memory_, memory_->span().first(size)};
}

uint64_t lay_out(std::span<const GapWrite> writes, BlockBuffer& buffer, pb::Commit& commit,
                 std::vector<NvmWrite>& blocks) {
  if (writes.empty()) return 0;
  std::vector<const GapWrite*> in_order;
  in_order.reserve(writes.size());
  for (const GapWrite& write : writes) in_order.push_back(&write);
  std::ranges::sort(in_order, {}, &GapWrite::offset);
  const auto pieces = grouped<Piece>(in_order, [](const GapWrite* one, const GapWrite* next) {
    return one->edges == next->edges && one->offset + one->data.size() == next->offset;
  });
  const auto runs = grouped<Run>(pieces, [](const Piece& one, const Piece& next) {
    return round_up(one.end(), kBlockSize) >= block_of(next.begin());
  });
  uint64_t bytes = 0;
  for (const Run& run : runs) bytes += run.end() - run.begin();
  const SharedBytes memory = buffer.take(bytes);

  uint64_t used = 0;
  uint64_t in_sectors = 0;
  for (const Run& run : runs) {
    SharedBytes whole = memory.slice(used, run.end() - run.begin());
    used += whole.size();
    for (uint64_t filled_to = run.begin(); const Piece& piece : run.pieces) {
      const uint64_t first = block_of(piece.begin());
      const bool begins_block = first == filled_to;
      if (!begins_block) rare_path<"journal: a commit fills two gaps in one block">();
      filled_to = round_up(piece.end(), kBlockSize);
      const std::span<char> own = whole.span().subspan(first - run.begin(), filled_to - first);
      copy_piece(piece, own, begins_block);
      update_edges(piece, {own.data(), own.size()});
      in_sectors += list(piece, {own.data(), own.size()}, commit);
    }
    blocks.push_back({run.begin(), std::move(whole)});
  }
  return bytes - in_sectors;
}

uint32_t edge_checksum(const pb::Commit::Data& data, ByteView sectors) {
  const size_t before = data.offset() % kSectorSize;
  if (sectors.size() == data.length()) return 0;
  const ByteView after = sectors.substr(before + data.length() + data.free_bytes());
  return static_cast<uint32_t>(checksum(after, checksum(sectors.substr(0, before))));
}

}  // namespace tierswap
