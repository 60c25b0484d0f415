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

PageSample PageSample::random() {
  Bytes bytes(4 * kMiB, '\0');
  std::ranges::generate(bytes, std::mt19937(1));
  return PageSample(std::move(bytes));
}

}  // namespace tierswap
