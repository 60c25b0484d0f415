#include "journal/batch.h"

#include <algorithm>

#include "format/checksum.h"
#include "journal/tuning.h"

namespace tierswap {
namespace {

void list_in(pb::Commit& commit, const NvmWrite& piece) {
  auto& data = *commit.add_data();
  data.set_offset(piece.offset);
  data.set_length(piece.data.size());
  data.set_checksum(checksum(piece.data));
}

NvmWrite& piece_at(std::vector<NvmWrite>& pieces, uint64_t offset) {
  const auto open = std::find_if(pieces.rbegin(), pieces.rend(), [&](const NvmWrite& piece) {
    return piece.offset + piece.data.size() == offset;
  });
  if (open != pieces.rend() && open->data.size() < tuning::kCommitDataPieceBytes) return *open;
  ensure(offset % kSectorSize == 0, "a write shares no sector with an earlier commit");
  pieces.emplace_back(offset).data.reserve(tuning::kCommitDataPieceBytes);
  return pieces.back();
}

}  // namespace

void Batch::write(uint64_t offset, ByteView data) {
  while (!data.empty()) {
    NvmWrite& piece = piece_at(writes, offset);
    const ByteView part = data.substr(0, tuning::kCommitDataPieceBytes - piece.data.size());
    piece.data += part;
    if (piece.data.size() == tuning::kCommitDataPieceBytes) list_in(commit, piece);
    offset += part.size();
    data.remove_prefix(part.size());
  }
}

void Batch::close_data() {
  for (NvmWrite& piece : writes) {
    if (piece.data.size() == tuning::kCommitDataPieceBytes) continue;
    piece.data.resize(round_up(piece.data.size(), kSectorSize));
    list_in(commit, piece);
  }
}

}  // namespace tierswap
