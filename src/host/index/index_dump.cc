// The index as a series of changes. The first piece has every VM and segment, so that whatever
// follows it in the journal refers only to what a replay already knows. Then come, VM by VM, the
// masks of its freed pages and its entries.
#include <google/protobuf/io/coded_stream.h>

#include "host/index/changes.h"
#include "host/index/index.h"

namespace tierswap {
namespace {

constexpr int kEntriesInPiece = 512;

// Upper bounds on the encoded sizes.
constexpr uint64_t kBytesPerIndex = 1 * kKiB;
constexpr uint64_t kBytesPerVm = 128;
constexpr uint64_t kBytesPerPiece = 32;

}  // namespace

void Index::begin_checkpoint() { checkpoint_cursor_.reset(); }

std::optional<Bytes> Index::next_checkpoint_piece() {
  if (!checkpoint_cursor_) {
    checkpoint_cursor_ = Cursor{};
    return checkpoint_all_but_pages().SerializeAsString();
  }
  for (auto at = vms_.lower_bound(checkpoint_cursor_->vm); at != vms_.end(); ++at) {
    const auto& [id, vm] = *at;
    const pb::HostChange piece =
        checkpoint_pages(vm, id == checkpoint_cursor_->vm ? *checkpoint_cursor_ : Cursor{});
    if (!piece.has_freed() && !piece.has_placed()) continue;
    checkpoint_cursor_ = Cursor::after(piece);
    return piece.SerializeAsString();
  }
  return {};
}

void Index::resume_checkpoint(ByteView piece) {
  pb::HostChange change;
  change.ParseFromArray(piece.data(), static_cast<int>(piece.size()));
  checkpoint_cursor_ = Cursor::after(change);
}

Index::Cursor Index::Cursor::after(const pb::HostChange& piece) {
  if (piece.has_freed()) return {VmId{piece.freed().vm()}, piece.freed().first() + 1, 0};
  if (!piece.has_placed()) return {};
  return {VmId{piece.placed().vm()}, UINT32_MAX, *piece.placed().pages().rbegin() + 1};
}

pb::HostChange Index::checkpoint_all_but_pages() {
  pb::HostChange change;
  *change.mutable_start_state() = start_state_;
  change.set_secret_check(secret_check_);
  *change.mutable_members() = members_;
  change.mutable_incarnations()->insert(incarnations_.begin(), incarnations_.end());
  for (const auto& [id, vm] : vms_) tierswap::add_vm(change, vm.spec, vm.table.untouched());
  for (const auto& [name, handle] : segments_.by_name()) {
    add_segment(change, handle, segments_.at(handle));
  }
  return change;
}

// Empty when nothing of the VM is left.
pb::HostChange Index::checkpoint_pages(const VmState& vm, Cursor from) {
  pb::HostChange change;
  const PageTable& table = vm.table;
  if (const auto mask = table.freed().lower_bound(from.mask); mask != table.freed().end()) {
    change.mutable_freed()->set_vm(vm.spec.id());
    change.mutable_freed()->set_first(mask->first);
    change.mutable_freed()->set_mask(mask->second.data(), mask->second.size());
    return change;
  }
  for (PageNo page = from.page; change.placed().pages_size() < kEntriesInPiece; ++page) {
    page = table.first_in_use({page, table.pages() - page});
    if (page == table.pages()) break;
    if (table.has_entry(page)) add_placed(change, vm.id(), page, table.get(page));
  }
  return change;
}

uint64_t Index::vm_checkpoint_bytes(uint32_t pages, uint64_t entries, PageLocation untouched) {
  const uint64_t per_entry =
      sizeof(PageEntry) + google::protobuf::io::CodedOutputStream::VarintSize32(pages);
  const uint64_t masks = untouched.is_lost() ? divide_up(pages, PageTable::kMaskPages) : 0;
  return kBytesPerVm + entries * per_entry + divide_up(entries, kEntriesInPiece) * kBytesPerPiece +
         masks * (PageTable::kMaskPages / 8 + kBytesPerPiece);
}

// Every mask that a VM could come to need is counted from its recovery on, when the disk is empty.
// So the journal always holds the room for them, and a free never adds to this figure.
uint64_t Index::checkpoint_bytes() const {
  if (!checkpoint_bytes_) {
    checkpoint_bytes_ =
        kBytesPerIndex + members_.ByteSizeLong() + segments_.count() * kCheckpointBytesPerSegment;
    for (const auto& [id, vm] : vms_) {
      *checkpoint_bytes_ +=
          vm_checkpoint_bytes(vm.table.pages(), vm.used_pages(), vm.table.untouched());
    }
  }
  return *checkpoint_bytes_;
}

}  // namespace tierswap
