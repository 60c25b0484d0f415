#include "io/nvm.h"

namespace tierswap {

Future<Result<Bytes>> Nvm::read_range(ByteRange range, Cache cache) {
  return cache == Cache::bypassed ? read_uncached(range.offset, range.length)
                                  : read(range.offset, range.length);
}

Task<Result<SharedBytes>> Nvm::read_shared(ByteRange range) {
  Result<Bytes> bytes = co_await read(range.offset, range.length);
  if (!bytes) co_return fail(bytes);
  co_return SharedBytes::owning(std::move(*bytes));
}

Task<Result<Bytes>> Nvm::read_ranges(std::vector<ByteRange> ranges, Cache cache) {
  co_return co_await read_each(std::bind_front(&Nvm::read_range, this), ranges, cache);
}

Nvm::Reader Nvm::reader_for(Loop& /*loop*/) { return std::bind_front(&Nvm::read_range, this); }

Task<Result<Bytes>> read_each(const Nvm::Reader& reader, std::span<const ByteRange> ranges,
                              Nvm::Cache cache) {
  std::vector<Future<Result<Bytes>>> reads;
  for (const ByteRange range : ranges) reads.push_back(reader(range, cache));
  Bytes data;
  for (auto& read : reads) {
    Result<Bytes> part = co_await read;
    if (!part) co_return part;
    data = data.empty() ? std::move(*part) : std::move(data) + *part;
  }
  co_return data;
}

}  // namespace tierswap
