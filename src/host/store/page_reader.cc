#include "host/store/page_reader.h"

#include "base/rare_path.h"

namespace tierswap {
namespace {

// A pool read looks up this often, in case the page has moved to where it can be reached.
constexpr Duration kPoolPatience = 6s;

// A failed read may be the device's passing trouble, and giving up stops a guest. The pauses come
// to 2 s. They are counted, and short, so that a pause of this process or a jump of its clock uses
// up little.
constexpr int kAttemptsIfUnreadable = 66;
constexpr Duration kPauseGrowth = 1ms;
constexpr int kAttemptsIfCorrupt = 3;

Task<Result<PackedPage>> read_local(Tiers tiers, VmState& vm, PageNo page, PageEntry entry) {
  for (int attempt = 1;; ++attempt) {
    const auto record = co_await tiers.local.read(entry.place);
    auto contents = record ? vm.cipher.open(page, entry.version, *record) : std::nullopt;
    if (contents) co_return std::move(*contents);
    if (vm.table.get(page) != entry) co_return fail(Code::not_found);  // The extent was reused.
    if (attempt == 1) ++tiers.stats.corrupt_reads;
    if (attempt >= (record ? kAttemptsIfCorrupt : kAttemptsIfUnreadable)) break;
    if (!record) co_await tiers.loop.sleep(kPauseGrowth * (attempt - 1));
  }
  rare_path<"host: a local record is corrupt">();
  co_return fail(Code::lost, "the page's record on local NVM is corrupt or unreadable");
}

Task<Result<PackedPage>> read_pool(Tiers tiers, VmState& vm, PageNo page, PageEntry entry) {
  std::optional<PackedPage> contents;
  const auto accept = [&](ByteView record) {
    contents = vm.cipher.open(page, entry.version, record);
    return contents.has_value();
  };
  const Serial segment = tiers.index.segments().at(entry.place.segment()).name;
  const auto read =
      co_await tiers.pool.reader.read({segment, entry.place.offset(), entry.place.length(), accept},
                                      tiers.loop.now() + kPoolPatience);
  if (!read || !contents) co_return fail(read);
  co_return std::move(*contents);
}

}  // namespace

// The page may be moved, overwritten or freed during the read. A record that opens is the version
// asked for, wherever it has gone since; all that matters is whether that version is still current.
Task<Result<FetchedPage>> fetch_page(Tiers tiers, VmState& vm, PageNo page) {
  for (;;) {
    const PageEntry entry = vm.table.get(page);
    if (entry.place.is_zero()) co_return FetchedPage{};
    if (entry.place.is_lost()) co_return fail(Code::lost, "the page was lost with the host's disk");
    if (const auto cached = tiers.dram.find(entry.version)) {
      co_return FetchedPage{entry.version, Tier::dram, {Bytes(*cached)}};
    }

    const Tier tier = entry.place.is_local() ? Tier::local : Tier::pool;
    auto contents = co_await (tier == Tier::local ? read_local : read_pool)(tiers, vm, page, entry);
    const PageEntry latest = vm.table.get(page);
    if (latest.version != entry.version) {
      rare_path<"host: a page changes during its swap-in">();
      continue;
    }
    if (latest.place != entry.place) rare_path<"host: a page moves during its swap-in">();
    if (contents) co_return FetchedPage{entry.version, tier, std::move(*contents)};
    if (latest == entry && failed_with(contents, Code::lost)) co_return fail(contents);
  }
}

}  // namespace tierswap
