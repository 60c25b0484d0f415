// Pages of a real program's memory, from which guests fill the pages that they write. Immutable.
#pragma once

#include <filesystem>

#include "base/limits.h"
#include "base/result.h"

namespace tierswap {

class PageSample {
 public:
  // Reads NAME.pages or NAME.pages.zst: whole pages, end to end.
  static Result<PageSample> load(const std::filesystem::path& path);
  // Each page begins with so many incompressible bytes, and ends in zeros. They are the same at
  // every call.
  static PageSample random(size_t random_bytes = kPageSize);

  size_t size() const { return bytes_.size() / kPageSize; }
  // Any index will do: it wraps.
  ByteView page(uint64_t index) const {
    return ByteView(bytes_).substr(index % size() * kPageSize, kPageSize);
  }

 private:
  explicit PageSample(Bytes bytes) : bytes_(std::move(bytes)) {}

  Bytes bytes_;
};

}  // namespace tierswap
