// The real witness: a small mapped file in the runtime directory, void after a reboot.
#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "io/witness.h"

namespace tierswap {

// Creates the file and its folder if need be. One process at a time may use it.
Result<std::unique_ptr<Witness>> open_witness_file(const std::filesystem::path& path);

}  // namespace tierswap
