#include "attach/kernel_check.h"

#include <fmt/core.h>

#include <array>
#include <charconv>

namespace tierswap {
namespace {

using KernelVersion = std::array<uint32_t, 3>;

constexpr KernelVersion kOldestKernel = {6, 1, 8};
constexpr KernelVersion kOldestKernelToCollapse = {6, 6, 0};

// What is missing or is no number counts as zero.
KernelVersion version_at_start_of(std::string_view text) {
  KernelVersion version{};
  const char* at = text.begin();
  for (uint32_t& part : version) {
    at = std::from_chars(at, text.end(), part).ptr;
    if (at == text.end() || *at++ != '.') break;
  }
  return version;
}

}  // namespace

utsname running_kernel() {
  utsname kernel{};
  ::uname(&kernel);
  return kernel;
}

Result<> check_collapse(std::string_view release) {
  if (version_at_start_of(release) >= kOldestKernelToCollapse) return {};
  return fail(Code::invalid,
              fmt::format("they are safe only on Linux 6.6 or later, and this is {}", release));
}

Result<> check_kernel(std::string_view release, std::string_view build) {
  // Debian 12 calls each of its kernels 6.1.0, and has the real version in the name of the build.
  constexpr std::string_view kDebian = " Debian ";
  const size_t debian = build.find(kDebian);
  const std::string_view real =
      debian == build.npos ? release : build.substr(debian + kDebian.size());
  if (version_at_start_of(real) >= kOldestKernel) return {};
  return fail(
      Code::invalid,
      fmt::format("paged memory takes Linux 6.1.8 or later, and this is {}. An earlier kernel "
                  "can let a guest's write go unseen. Upgrade it, or give the guest a swap disk",
                  release));
}

}  // namespace tierswap
