#include "replay/input_file.h"

#include <fmt/format.h>
#include <zstd.h>

#include <cstring>
#include <fstream>
#include <memory>
#include <sstream>

namespace tierswap {
namespace {

constexpr uint64_t kMaxExpandedBytes = 8 * kGiB;

Result<Bytes> expand(ByteView packed) {
  const std::unique_ptr<ZSTD_DStream, decltype(&ZSTD_freeDStream)> stream(ZSTD_createDStream(),
                                                                          ZSTD_freeDStream);
  Bytes expanded;
  Bytes chunk(ZSTD_DStreamOutSize(), '\0');
  ZSTD_inBuffer in{packed.data(), packed.size(), 0};
  while (expanded.size() < kMaxExpandedBytes) {
    ZSTD_outBuffer out{chunk.data(), chunk.size(), 0};
    const size_t left_in_frame = ZSTD_decompressStream(stream.get(), &out, &in);
    if (ZSTD_isError(left_in_frame)) {
      return fail(Code::invalid, ZSTD_getErrorName(left_in_frame));
    }
    expanded.append(chunk, 0, out.pos);
    if (in.pos == in.size && left_in_frame == 0) return expanded;
    if (in.pos == in.size && out.pos < out.size) return fail(Code::invalid, "it is cut short");
  }
  return fail(Code::invalid, "it expands to more than 8 GiB");
}

}  // namespace

Result<Bytes> read_input_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) {
    return fail(Code::not_found, fmt::format("cannot read {}: {}", path.string(), strerror(errno)));
  }
  std::ostringstream contents;
  contents << file.rdbuf();
  if (path.extension() != ".zst") return std::move(contents).str();

  auto expanded = expand(contents.view());
  if (expanded) return expanded;
  return fail(Code::invalid,
              fmt::format("cannot expand {} as zstd: {}", path.string(), expanded.error().message));
}

}  // namespace tierswap
