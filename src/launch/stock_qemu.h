// How tierswap-qemu stands in for a host's QEMU. `tierswap qemu enable` renames QEMU's program, and
// puts a link to tierswap-qemu in its place. The program stays in its folder, since QEMU finds its
// firmware and modules from there.
#pragma once

#include <filesystem>
#include <optional>

namespace tierswap::launch {

inline constexpr const char* kEmulator = "tierswap-qemu";
inline constexpr const char* kStockSuffix = ".stock";

// In the environment of a QEMU that tierswap-qemu has left unpaged, it says why.
inline constexpr const char* kWhyUnpagedVariable = "TIERSWAP_WHY_UNPAGED";

std::string qemu_of_this_machine();  // Such as "qemu-system-x86_64".

// The renamed program that `path` stands for, if any. It may lead there through other links, as
// /usr/bin/kvm does.
std::optional<std::filesystem::path> stock_qemu_behind(std::filesystem::path path);

}  // namespace tierswap::launch
