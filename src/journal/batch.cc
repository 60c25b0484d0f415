#include "journal/batch.h"

#include "format/checksum.h"
#include "journal/tuning.h"

namespace tierswap {

void Batch::write(uint64_t offset, ByteView data) {
  while (!data.empty()) {
    const size_t piece = piece_at(offset);
    Bytes& bytes = writes[piece].data.edit();
    const ByteView part = data.substr(0, tuning::kCommitDataPieceBytes - bytes.size());
    bytes += part;
    offset += part.size();
    data.remove_prefix(part.size());
    if (bytes.size() == tuning::kCommitDataPieceBytes) {
      list(piece);
    } else {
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
}

size_t Batch::piece_at(uint64_t offset) {
  if (const auto open = open_pieces_.extract(offset)) {
    writes[open.mapped()].data.edit().reserve(tuning::kCommitDataPieceBytes);
    return open.mapped();
  }
  ensure(offset % kSectorSize == 0, "a write starts a sector, unless it is into a gap");
  writes.push_back({offset});
  return writes.size() - 1;
}

void Batch::list(size_t piece) {
  Bytes& sectors = writes[piece].data.edit();
  pb::Commit::Data& data = *commit.add_data();
  data.set_offset(writes[piece].offset);
  data.set_length(sectors.size());
  data.set_checksum(checksum(sectors));
  data.set_free_bytes(round_up(sectors.size(), kSectorSize) - sectors.size());
  sectors.append(data.free_bytes(), '\0');
  data.set_edge_checksum(edge_checksum(data, sectors));
}

void Batch::close_data() {
  for (const auto& [end, piece] : std::exchange(open_pieces_, {})) list(piece);
}

}  // namespace tierswap
