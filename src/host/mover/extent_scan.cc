#include "host/mover/extent_scan.h"

#include "base/rare_path.h"
#include "format/plain.h"
#include "host/mover/tuning.h"
#include "io/yield_budget.h"

namespace tierswap {

namespace {

// Between live records lie the remains of any number of dead ones, so every aligned offset is
// tried.
std::vector<std::pair<uint32_t, RecordHeader>> possible_headers(ByteView image) {
  std::vector<std::pair<uint32_t, RecordHeader>> found;
  for (size_t offset = 0; offset + sizeof(RecordHeader) <= image.size();
       offset += kRecordAlignment) {
    const auto packed_bytes = load<uint32_t>(image.substr(offset));
    if (packed_bytes > 0 && packed_bytes <= kPageSize)
      found.emplace_back(offset, load<RecordHeader>(image.substr(offset)));
  }
  return found;
}

}  // namespace

// A worker finds what may be headers, and the page table confirms the real ones.
Task<std::vector<MovedRecord>> live_by_headers(Loop& loop, Index& index, ExtentId extent,
                                               ByteView image) {
  std::vector<std::pair<uint32_t, RecordHeader>> headers;
  co_await loop.offload([&] { headers = possible_headers(image); });
  std::vector<MovedRecord> live;
  YieldBudget yield_budget(loop);
  live.reserve(headers.size());
  for (size_t seen = 0; const auto& [offset, header] : headers) {
    if (seen++ % tuning::kRecordsPerSlice == 0) co_await yield_budget.step();
    const uint32_t length = record_bytes(header.packed_bytes);
    const PageEntry entry{header.version, PageLocation::local(extent, offset, length)};
    const VmState* vm = index.find(header.vm);
    if (vm && header.page < vm->table.pages() && vm->table.get(header.page) == entry) {
      live.push_back({{header.vm, header.page}, entry, image.substr(offset, length)});
    }
  }
  co_return live;
}

Task<std::vector<MovedRecord>> live_by_tables(Loop& loop, Index& index, ExtentId extent,
                                              ByteView image) {
  rare_path<"mover: an extent's headers are damaged">();
  std::vector<MovedRecord> live;
  YieldBudget yield_budget(loop);
  std::vector<VmId> ids;
  for (const auto& [id, vm] : index.vms()) ids.push_back(id);
  for (const VmId id : ids) {
    for (PageNo first = 0; const VmState* vm = index.find(id);
         first += tuning::kTableSearchSlicePages) {
      if (first >= vm->table.pages()) break;
      vm->table.for_each(
          {first, tuning::kTableSearchSlicePages}, [&](PageNo page, PageEntry entry) {
            const PageLocation location = entry.location;
            if (!location.is_local() || location.extent() != extent) return;
            live.push_back({{id, page}, entry, image.substr(location.offset(), location.length())});
          });
      co_await yield_budget.step();
    }
  }
  co_return live;
}

}  // namespace tierswap
