#include "host/mover/spiller.h"

#include "base/deferred.h"
#include "host/mover/tuning.h"

namespace tierswap {
namespace {

bool is_new(const VmState& vm, PageNo page) {
  return vm.table.get(page).location.is_zero() && !vm.table.is_busy(page);
}

}  // namespace

bool Spiller::should_take(const VmState& vm, std::span<const SealedPage> pages) const {
  const bool is_full =
      local_.has_waiting_writers() ||
      local_.spare_bytes() < static_cast<int64_t>(tuning::kSpillBelowSpareShare *
                                                  static_cast<double>(local_.capacity_bytes()));
  return vm.spec.is_memory() && is_full && pool_room_.takes_uploads() && !pool_room_.is_tight() &&
         std::ranges::all_of(pages, [&](const SealedPage& one) { return is_new(vm, one.page); });
}

Task<size_t> Spiller::store(VmState& vm, std::span<const SealedPage> pages) {
  const auto request = std::make_shared<Request>(&vm, pages);
  const Deferred leave([&] { request->vm = nullptr; });
  if (!open_) {
    open_ = std::make_shared<Group>();
    open_->data.reserve(tuning::kSpillBytes + pages.size() * kMaxRecordBytes);
    scope_.spawn(send(open_));
  }
  Group& group = *open_;
  for (const SealedPage& one : pages) {
    if (group.data.size() + one.record.size() > group.data.capacity()) break;
    group.data += one.record;
    group.records.push_back(
        {.ref = {vm.id(), one.page},
         .bytes = ByteView(group.data).substr(group.data.size() - one.record.size())});
    group.requests.push_back(request);
  }
  if (group.data.size() >= tuning::kSpillBytes) {
    open_.reset();
    filled_.notify();
  }
  co_await request->ended.future();
  co_return request->stored;
}

Task<> Spiller::send(std::shared_ptr<Group> group) {
  const Time latest = loop_.now() + tuning::kSpillDelay;
  while (open_ == group && loop_.now() < latest) co_await filled_.wait(latest);
  if (open_ == group) open_.reset();
  uint64_t written = 0;
  std::ignore = co_await uploader_.upload(
      group->records, loop_.now(), false, written, [&](const MovedRecord& record, PageLocation to) {
        place(*group->requests[&record - group->records.data()], record.ref.page, to);
      });
  stats_.demoted_bytes += 2 * written;
  group->requests.erase(std::ranges::unique(group->requests).begin(), group->requests.end());
  for (const auto& request : group->requests) request->ended.set();
}

void Spiller::place(Request& request, PageNo page, PageLocation location) {
  if (!request.vm || request.pages[request.stored].page != page) return;
  if (!is_new(*request.vm, page) || request.vm->at_quota() || index_writer_.reserve_is_short())
    return;
  index_writer_.set_entry(*request.vm, page, {request.pages[request.stored++].version, location});
}

}  // namespace tierswap
