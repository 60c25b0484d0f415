#include "host/swap/kernel_file.h"

#include <fcntl.h>

#include <array>
#include <ranges>

#include "base/limits.h"
#include "base/units.h"
#include "io/linux/fd.h"

namespace tierswap {

bool means_absent(int error) {
  return error == ENOENT || error == ESRCH || error == ENOTDIR || error == EACCES || error == EPERM;
}

Result<std::string> read_kernel_file(const std::filesystem::path& path, size_t most_bytes) {
  const auto failure = [&](int error) {
    return fail(means_absent(error) ? Code::not_found : Code::io,
                fail_errno("cannot read " + path.string(), error).error().message);
  };
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return failure(errno);
  std::string text;
  for (std::array<char, kPageSize> part; text.size() < most_bytes;) {
    const ssize_t length = TEMP_FAILURE_RETRY(
        ::read(file.get(), part.data(), std::min(part.size(), most_bytes - text.size())));
    if (length < 0) return failure(errno);
    if (length == 0) break;
    text.append(part.data(), length);
  }
  return text;
}

std::string value_in_status(std::string_view status, std::string_view key) {
  for (const auto part : std::views::split(status, '\n')) {
    const std::string_view line(part);
    if (line.starts_with(key) && line.substr(key.size()).starts_with(':'))
      return std::string(line.substr(key.size() + 1));
  }
  return {};
}

uint64_t bytes_in_status(std::string_view status, std::string_view key) {
  return std::strtoull(value_in_status(status, key).c_str(), nullptr, 10) * kKiB;
}

}  // namespace tierswap
