// Reads a QEMU command line, in the KEY=VALUE form that people write and in the JSON form that
// libvirt writes. It knows only the options that matter to paging and to swap disks, and leaves
// every mistake for QEMU to report.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "attach/preload_env.h"
#include "base/result.h"

namespace tierswap::launch {

class QemuCommand {
 public:
  // QEMU may come after another program, such as numactl.
  explicit QemuCommand(std::vector<std::string> words);

  const std::vector<std::string>& words() const { return words_; }
  std::optional<std::string> guest_name() const;

  // The blocks of memory that QEMU maps as it starts, in that order. Empty if it is not QEMU.
  std::vector<preload::Block> memory_blocks() const;
  uint64_t ram_bytes() const;

  // Fails if the guest has something that cannot be safe with paged RAM, and names it.
  Result<> check_pageable() const;

  // Adds what libvirt's XML cannot express to each tierswap swap disk; see attach/swap_disk.h.
  // Returns whether there is one.
  bool complete_swap_disks();

 private:
  using Properties = std::map<std::string, std::string>;

  // Where the argument of each use of an option is. `name` has no dash.
  std::vector<size_t> arguments_of(std::string_view name) const;
  // A first value without a key is given the key `implied`.
  std::vector<Properties> options(std::string_view name, const std::string& implied = {}) const;
  std::vector<std::string> values(std::string_view name, const std::string& implied,
                                  const std::string& key) const;

  std::vector<std::string> words_;
  size_t program_;  // Where QEMU's own name is, or the number of words.
};

}  // namespace tierswap::launch
