#include "bench/kernel_setting.h"

#include <fcntl.h>

#include <fstream>

#include "io/linux/fd.h"

namespace tierswap {

Result<std::string> read_setting(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) return fail_errno("cannot read " + path.string());
  std::string value;
  std::getline(file, value);
  return value;
}

Result<> write_setting(const std::filesystem::path& path, const std::string& value) {
  const Fd file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (file && write(file.get(), value.data(), value.size()) >= 0) return {};
  return fail_errno("cannot write \"" + value + "\" to " + path.string());
}

}  // namespace tierswap
