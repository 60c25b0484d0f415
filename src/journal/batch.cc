#include "journal/batch.h"

#include "format/checksum.h"
#include "journal/tuning.h"

namespace tierswap {

void Batch::write(uint64_t offset, ByteView data, SectorEdges edges) {
  while (!data.empty()) {
    const size_t piece = piece_at(offset, std::exchange(edges.before, {}));
    Bytes& bytes = writes[piece].data;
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

size_t Batch::piece_at(uint64_t offset, ByteView before) {
  if (const auto open = open_pieces_.extract(offset)) {
    writes[open.mapped()].data.reserve(tuning::kCommitDataPieceBytes);
    return open.mapped();
  }
  ensure(before.size() == offset % kSectorSize, "a write knows the start of its first sector");
  writes.push_back({offset - before.size(), Bytes(before)});
  pieces_.push_back({.before_bytes = static_cast<uint32_t>(before.size())});
  return pieces_.size() - 1;
}

// The checksum leaves the edges out. The next commit may put other records there, and if it is torn
// this one must still be whole.
void Batch::list(size_t piece) {
  const ByteView own = ByteView(writes[piece].data).substr(pieces_[piece].before_bytes);
  pb::Commit::Data& data = *commit.add_data();
  data.set_offset(writes[piece].offset + pieces_[piece].before_bytes);
  data.set_length(own.size());
  data.set_checksum(checksum(own));
}

void Batch::close_data() {
  for (size_t piece = 0; piece < pieces_.size(); ++piece) {
    Bytes& bytes = writes[piece].data;
    if (bytes.size() == tuning::kCommitDataPieceBytes) continue;
    list(piece);
    const Bytes& after = pieces_[piece].after;
    bytes.resize(round_up(bytes.size(), kSectorSize) - after.size());
    bytes += after;
  }
}

}  // namespace tierswap
