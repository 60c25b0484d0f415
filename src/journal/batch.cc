#include "journal/batch.h"

#include "format/checksum.h"
#include "journal/tuning.h"

namespace tierswap {

void Batch::write(uint64_t offset, ByteView data, SectorEdges edges) {
  while (!data.empty()) {
    const size_t piece = piece_at(offset, std::exchange(edges.before, {}));
    Bytes& bytes = writes[piece].data.edit();
    const ByteView part = data.substr(0, tuning::kCommitDataPieceBytes - bytes.size());
    bytes += part;
    offset += part.size();
    data.remove_prefix(part.size());
    if (bytes.size() == tuning::kCommitDataPieceBytes) {
      list(piece);
    } else {
      pieces_[piece].after = edges.after;
      open_pieces_[offset] = piece;
    }
  }
}

void Batch::write_summed(NvmWrite sectors, uint64_t sum) {
  pb::Commit::Data& data = *commit.add_data();
  data.set_offset(sectors.offset);
  data.set_length(sectors.data.size());
  data.set_checksum(sum);
  writes.push_back(std::move(sectors));
  pieces_.push_back({.is_listed = true});
}

size_t Batch::piece_at(uint64_t offset, ByteView before) {
  if (const auto open = open_pieces_.extract(offset)) {
    writes[open.mapped()].data.edit().reserve(tuning::kCommitDataPieceBytes);
    return open.mapped();
  }
  ensure(before.size() == offset % kSectorSize, "a write knows the start of its first sector");
  writes.push_back({offset - before.size(), Bytes(before)});
  pieces_.push_back({.before_bytes = static_cast<uint32_t>(before.size())});
  return pieces_.size() - 1;
}

// Neither checksum covers the free bytes after the data. The next commit may put a record there,
// and if it is torn this one must still be whole.
void Batch::list(size_t piece) {
  Bytes& sectors = writes[piece].data.edit();
  const uint32_t before = pieces_[piece].before_bytes;
  pb::Commit::Data& data = *commit.add_data();
  data.set_offset(writes[piece].offset + before);
  data.set_length(sectors.size() - before);
  data.set_checksum(checksum(ByteView(sectors).substr(before)));
  if (sectors.size() % kSectorSize != 0) {
    const Bytes& after = pieces_[piece].after;
    data.set_free_bytes(round_up(sectors.size(), kSectorSize) - after.size() - sectors.size());
    sectors.append(data.free_bytes(), '\0');
    sectors += after;
  }
  data.set_edge_checksum(edge_checksum(data, sectors));
  pieces_[piece].is_listed = true;
}

void Batch::close_data() {
  for (size_t piece = 0; piece < pieces_.size(); ++piece) {
    if (!pieces_[piece].is_listed) list(piece);
  }
}

}  // namespace tierswap
