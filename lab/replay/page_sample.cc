#include "replay/page_sample.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "replay/input_file.h"

namespace tierswap {

Result<PageSample> PageSample::load(const std::filesystem::path& path) {
  auto bytes = read_input_file(path);
  if (!bytes) return fail(bytes);
  if (bytes->empty() || bytes->size() % kPageSize != 0) {
    return fail(Code::invalid,
                fmt::format("{} holds {} bytes; a page sample is one or more whole 4 KiB pages",
                            path.string(), bytes->size()));
  }
  return PageSample(std::move(*bytes));
}

PageSample PageSample::random(size_t random_bytes) {
  Bytes bytes(4 * kMiB, '\0');
  std::ranges::generate(bytes, std::mt19937(1));
  for (size_t page = 0; page < bytes.size(); page += kPageSize)
    bytes.replace(page + random_bytes, kPageSize - random_bytes, kPageSize - random_bytes, '\0');
  return PageSample(std::move(bytes));
}

}  // namespace tierswap
