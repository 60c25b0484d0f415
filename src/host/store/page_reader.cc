#include "host/store/page_reader.h"

#include "base/rare_path.h"
#include "format/plain.h"
#include "host/store/tuning.h"

namespace tierswap {
namespace {

// A recovery may have found the records of several guests, and any of those may have claimed them.
Result<PackedPage> open_own(const VmState& vm, PageNo page, Version version, ByteView record) {
  std::optional<PackedPage> contents = vm.cipher.open(page, version, record);
  if (!contents) return fail(Code::corrupt);
  if (load<RecordHeader>(record).guest != vm.guest_mark)
    return fail(Code::lost, "the copy that is left is another guest's");
  return std::move(*contents);
}

std::vector<NvmRead> local_reads_for(std::span<const PageCopy> copies) {
  std::vector<NvmRead> reads;
  for (const PageCopy& copy : copies) {
    if (copy.length > 0) reads.push_back({copy.offset, copy.length});
  }
  return reads;
}

void open_all(const VmState& vm, std::span<PageCopy> copies, std::span<const NvmRead> reads) {
  for (auto read = reads.begin(); PageCopy & copy : copies) {
    if (copy.length == 0 && copy.record.empty()) continue;
    Result<PackedPage> contents =
        open_own(vm, copy.page, copy.version, copy.length > 0 ? read++->data : copy.record);
    copy.contents = contents ? std::optional(std::move(*contents)) : std::nullopt;
    if (!copy.contents) rare_path<"host: a direct read fails">();
  }
}

}  // namespace

PageReader::Failures PageReader::failures_of(PageRef page, PageEntry entry) const {
  const auto found = failures_.find(page);
  const bool counts = found != failures_.end() && found->second.entry == entry &&
                      found->second.reader.expired() &&
                      loop_.now() - found->second.last < tuning::kRecordFailuresLifetime;
  return counts ? found->second : Failures{entry};
}

void PageReader::note_failures(PageRef page, Failures failures, std::shared_ptr<Done>& reader) {
  if (!reader) reader = std::make_shared<Done>();
  failures.reader = reader;
  failures_.insert_or_assign(page, failures);
  if (failures.last < next_sweep_) return;
  next_sweep_ = failures.last + tuning::kRecordFailuresLifetime;
  std::erase_if(failures_, [&](const auto& it) {
    return failures.last - it.second.last >= tuning::kRecordFailuresLifetime;
  });
}

// A caller may cancel its read and ask again, so the time of the failed attempts is kept outside
// the task. Even so, each read asks the device itself at least once.
Task<Result<PackedPage>> PageReader::read_local(VmState& vm, PageNo page, PageEntry entry,
                                                Asker asker) {
  const PageRef ref{vm.id(), page};
  Duration tried = failures_of(ref, entry).tried;
  Time counted_until = loop_.now();
  std::shared_ptr<Done> reader;
  for (Retry retry(loop_, tuning::kUnreadableRecordRetry);; co_await retry.wait()) {
    const auto record = co_await (retry.attempts() == 1 ? local_.read(entry.location)
                                                        : local_.read_again(entry.location));
    auto contents = record ? open_own(vm, page, entry.version, *record) : fail(Code::corrupt);
    if (!failed_with(contents, Code::corrupt)) {
      forget_failures(ref);
      co_return contents;
    }
    if (vm.table.get(page) != entry) co_return fail(Code::not_found);  // The extent was reused.
    if (retry.attempts() == 1) ++corrupt_reads_;
    const Time now = loop_.now();
    tried += std::min<Duration>(now - std::exchange(counted_until, now),
                                tuning::kMaxTimePerRecordAttempt);
    if (asker == Asker::client) note_failures(ref, {entry, tried, now}, reader);
    if (retry.attempts() > 1 && tried >= tuning::kMinUnreadableRecordTime) break;
  }
  rare_path<"host: a local record is corrupt">();
  co_return fail(Code::corrupt, "the page's record on local NVM is corrupt or unreadable");
}

Task<Result<PackedPage>> PageReader::read_pool(VmState& vm, PageNo page, PageEntry entry,
                                               Purpose purpose) {
  Result<PackedPage> contents;
  const auto accept = [&](ByteView record, Serial) {
    contents = open_own(vm, page, entry.version, record);
    return !failed_with(contents, Code::corrupt);
  };
  const auto is_live = [&] { return vm.table.get(page) == entry; };
  const PageRef ref{vm.id(), page};
  Failures failures = purpose == Purpose::fetch ? failures_of(ref, entry) : Failures{};
  std::shared_ptr<Done> reader;
  const auto on_bad_copy = [&](PoolNodeId node, PoolReader::Attempts attempts) {
    failures.in_pool[node] = attempts;
    failures.last = loop_.now();
    if (purpose == Purpose::fetch) note_failures(ref, failures, reader);
  };
  const Serial segment = segments_.at(entry.location.segment()).name;
  const bool is_check = purpose == Purpose::check;
  const auto read = co_await pool_.read(
      {.segment = segment,
       .offset = entry.location.offset(),
       .length = entry.location.length(),
       .accept = accept,
       .is_live = is_live,
       .if_damaged = Code::corrupt,
       .is_uncached = is_check,
       .earlier = failures.in_pool,
       .on_bad_copy = std::ref(on_bad_copy)},
      loop_.now() + (is_check ? tuning::kPoolCopyCheckTimeout : tuning::kPoolPageReadTimeout));
  if (!read) co_return fail(read);
  forget_failures(ref);
  co_return contents;
}

// The page may be moved, overwritten or freed during the read. A record that authenticates is the
// version that was asked for, wherever the page has gone since. So the only question afterwards is
// whether that version is still current.
Task<Result<FetchedPage>> PageReader::fetch(VmState& vm, PageNo page, Asker asker) {
  if (const PageRef ref{vm.id(), page};
      doubts_.is_in_doubt(ref) && !co_await doubts_.resolve(ref)) {
    co_return fail(Code::corrupt, "the page's record on local NVM is unreadable");
  }
  for (;;) {
    const PageEntry entry = vm.table.get(page);
    if (entry.location.is_zero()) co_return FetchedPage{};
    if (entry.location.is_lost())
      co_return fail(Code::lost, "the page was lost with the host's disk");
    if (const auto cached = dram_.find(vm, entry.version)) {
      co_return FetchedPage{entry.version, Tier::dram, {Bytes(*cached)}};
    }

    const Tier tier = entry.location.is_local() ? Tier::local : Tier::pool;
    Task<Result<PackedPage>> reading =
        tier == Tier::local
            ? read_local(vm, page, entry, asker)
            : read_pool(vm, page, entry,
                        asker == Asker::client ? Purpose::fetch : Purpose::read_ahead);
    auto contents = co_await reading;
    const PageEntry latest = vm.table.get(page);
    if (latest.version != entry.version) {
      rare_path<"host: a page changes during its swap-in">();
      continue;
    }
    if (latest.location != entry.location) rare_path<"host: a page moves during its swap-in">();
    if (contents) co_return FetchedPage{entry.version, tier, std::move(*contents)};
    const bool is_final = failed_with(contents, Code::lost) || failed_with(contents, Code::corrupt);
    if (latest == entry && is_final) co_return fail(contents);
  }
}

PageCopy PageReader::locate(const VmState& vm, PageNo page) const {
  const auto [version, location] = vm.table.get_from_any_thread(page);
  PageCopy copy{.page = page, .version = version};
  if (!location.is_stored() || doubts_.may_have_doubts()) return copy;
  copy.contents = dram_.copy_of(vm, version);
  if (copy.contents) return copy;
  copy.tier = location.is_local() ? Tier::local : Tier::pool;
  if (!location.is_local()) return copy;
  copy.offset = local_.offset_of(location);
  copy.length = location.length();
  return copy;
}

AwaitRecord PageReader::ask_pool(const VmState& vm, PageNo page) const {
  const PageLocation location = vm.table.get_from_any_thread(page).location;
  DirectPeer::Wait wait = location.in_pool() ? pool_.start_direct_read(location) : nullptr;
  if (!wait) return nullptr;
  return [wait = std::move(wait)](auto then) mutable {
    wait([then = std::move(then)](std::optional<pb::Reply> reply) mutable {
      then(reply ? std::move(*reply->mutable_data()) : Bytes());
    });
  };
}

// Nothing keeps the space from being reused after locate(). Whatever is there then fails to
// authenticate as the version that was located, and the copy stays unread.
void PageReader::read_here(const VmState& vm, std::span<PageCopy> copies,
                           Callback meanwhile) const {
  std::vector<NvmRead> reads = local_reads_for(copies);
  reads.empty() ? meanwhile() : local_.read_here(reads, std::move(meanwhile));
  open_all(vm, copies, reads);
}

void PageReader::check_local(const VmState& vm, std::span<PageCopy> copies) const {
  for (PageCopy& copy : copies) {
    const auto [version, location] = vm.table.get_from_any_thread(copy.page);
    if (version != copy.version || !location.is_local()) continue;
    copy.offset = local_.offset_of(location);
    copy.length = location.length();
  }
  std::vector<NvmRead> reads = local_reads_for(copies);
  if (!reads.empty()) local_.read_here_uncached(reads);
  open_all(vm, copies, reads);
}

Task<std::optional<PackedPage>> PageReader::check_pool(VmState& vm, PageNo page, Version version) {
  const PageEntry entry = vm.table.get(page);
  if (entry.version != version || !entry.location.in_pool() || !pool_.is_reachable(entry.location))
    co_return std::nullopt;
  Result<PackedPage> contents = co_await read_pool(vm, page, entry, Purpose::check);
  co_return contents ? std::optional(std::move(*contents)) : std::nullopt;
}

bool PageReader::is_readable(const VmState& vm, PageNo page) const {
  const auto [version, location] = vm.table.get_from_any_thread(page);
  return !location.in_pool() || pool_.is_reachable(location) || dram_.copy_of(vm, version);
}

bool PageReader::needs_pool(const VmState& vm, PageNo page) const {
  const PageEntry entry = vm.table.get(page);
  return entry.location.in_pool() && !dram_.find(vm, entry.version);
}

}  // namespace tierswap
