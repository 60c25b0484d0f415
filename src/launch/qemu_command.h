// Reads a QEMU command line, in the KEY=VALUE form that people write and in the JSON form that
// libvirt writes, with the files that -readconfig names. It knows only the options that matter to
// paging and to swap disks, and leaves every mistake for QEMU to report.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "attach/preload_env.h"
#include "base/result.h"
#include "format/messages.pb.h"

namespace tierswap::launch {

struct SwapDisk {
  std::string vm;
  uint64_t size_bytes = 0;
  uint64_t quota_bytes = 0;
  std::string socket;
  size_t position = 0;  // Of its `-blockdev` option's argument.
};

// The name of the export in a domain's XML. It has all that another host needs to make such a disk.
std::string export_name_for_libvirt(const SwapDisk& disk);

// libvirt allows names that a VM cannot have. Such a name is changed, and gets a checksum of the
// original, so that two domains still have two VMs.
std::string vm_name_for(const std::string& guest);

// The program that has written a command line.
enum class Starter : uint8_t { libvirt, proxmox, other };

// Whether KVM is told to give the guest VMX, or SVM. See paging_choice.h for what follows.
enum class Nesting : uint8_t {
  none,
  as_the_host,  // The processor is the host's, whatever that has.
  in_a_model,   // libvirt names it, as it does every feature of a host's model.
  demanded,
  withheld,  // libvirt has recorded it as off, beside features that depend on it.
};

class QemuCommand {
 public:
  // QEMU may come after another program, such as numactl.
  explicit QemuCommand(std::vector<std::string> words);

  const std::vector<std::string>& words() const { return words_; }
  // Does nothing if it is not QEMU.
  void add_option(const std::string& name, const std::string& argument);

  // Whether it only asks what QEMU can do, as libvirt does of a new emulator.
  bool has_no_guest() const;
  bool is_machineless() const;  // The only such case in which QEMU keeps running.
  Starter starter() const;
  // Proxmox's guests are known by their numbers, since several may have one name.
  std::optional<std::string> guest_name() const;
  std::string uuid() const;  // Empty if it has none.
  bool daemonizes() const;
  // The listening socket that libvirt has passed for the monitor, or -1.
  int monitor_socket() const;

  // The blocks of memory that QEMU maps as it starts, in that order. Empty if it is not QEMU.
  std::vector<preload::Block> memory_blocks() const;
  uint64_t ram_bytes() const;
  uint64_t dimm_bytes() const;  // The part of that which is DIMMs.
  // Without what is in huge pages or in a file on a disk, which take none of the machine's free
  // memory or give it back. It looks at those files' folders, which can hang.
  uint64_t anonymous_ram_bytes() const;
  // The back ends that are strictly bound to some of the host's NUMA nodes: each one's size, and
  // those nodes as it names them, such as "0-1" or "[0,2]".
  std::vector<std::pair<uint64_t, std::string>> bound_blocks() const;
  uint64_t max_ram_bytes() const;  // Zero unless memory can be plugged in.

  // Fails if the guest has something that cannot be safe with paged RAM, and names it.
  Result<> check_pageable() const;

  // For a guest that has not asked to be paged: why it is better left alone, if it is. That covers
  // all that the check above or the library would refuse at its start, and what it would miss.
  std::optional<std::string> why_left_unpaged() const;

  Nesting nesting(const std::string& feature) const;  // "vmx" or "svm".
  // Ends `-cpu` with such as "-vmx", which overrides what it says of that feature.
  void add_cpu_flag(const std::string& flag);

  // Whether KSM is to merge its pages, if it says.
  std::optional<bool> asks_for_merging() const;

  // The option that asks for the RAM to be in QEMU's core dumps, if any does.
  std::optional<std::string> asks_for_dumps() const;

  // Whether the guest comes from a migration or from a saved state, instead of booting.
  bool is_incoming() const { return !arguments_of("incoming").empty(); }

  // What the host is to know of it, but for its limits.
  pb::GuestStart start() const;

  // Fails for a tierswap disk that is not named as export_name_for_libvirt() names it.
  Result<std::vector<SwapDisk>> swap_disks() const;

  // Gives those disks these sockets, and adds what libvirt's XML cannot express; see
  // attach/swap_disk.h and attach/copy_guard.h.
  void complete_swap_disks(const std::vector<SwapDisk>& disks);

 private:
  using Properties = std::map<std::string, std::string>;

  // A group of a configuration file, as the option that would say the same.
  struct FileOption {
    size_t position;  // Of the file's name.
    std::string name;
    Properties properties;
  };

  struct Obstacle {
    std::string what;
    std::string why;
  };

  static bool is_on(const std::string& value);
  static bool can_be_read_twice(const std::string& path);

  // These and their callers are in obstacles.cc.
  std::optional<Obstacle> find_hazard() const;
  std::optional<Obstacle> find_obstacle() const;
  std::optional<Obstacle> find_special_ram() const;
  std::optional<Obstacle> find_special_device() const;
  std::optional<std::string> unnamed_backend() const;
  bool uses_kvm() const;

  void read_config(size_t position);
  std::vector<std::string> machine_values(const std::string& key) const;
  // Where the argument of each use of an option is. `name` has no dash.
  std::vector<size_t> arguments_of(std::string_view name) const;
  // A first value without a key is given the key `implied`. Any other is a switch that is on.
  std::vector<Properties> options(std::string_view name, const std::string& implied = {}) const;
  std::vector<std::string> values(std::string_view name, const std::string& implied,
                                  const std::string& key) const;
  // The ids of the memory back ends that take the place of the default RAM, and of those with the
  // DIMMs'. Any other is a device's, and is not paged.
  std::set<std::string> main_backends() const;
  std::set<std::string> ram_backends() const;
  std::vector<preload::Block> blocks_with(const std::set<std::string>& ram) const;

  std::vector<std::string> words_;
  size_t program_;  // Where QEMU's own name is, or the number of words.
  std::vector<FileOption> file_options_;
};

}  // namespace tierswap::launch
