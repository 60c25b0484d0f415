#include "host/daemon/unpaged_ram.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <charconv>
#include <set>
#include <sstream>

#include "attach/memfd.h"
#include "host/daemon/qemu_census.h"
#include "host/pager/guest_cpuset.h"
#include "host/swap/cgroups.h"
#include "host/swap/kernel_file.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

// A guest can use no smaller DIMM, and a heap's parts have half of that.
constexpr uint64_t kSmallestDimmBytes = 128 * kMiB;
// The first line of numa_maps has its policy within so many bytes. For each further line the kernel
// would walk a page table.
constexpr size_t kPolicyBytes = 48;

using Regions = decltype(KnownBindings::regions);
using FileSystems = std::map<dev_t, std::string>;  // Their types.

// Memfds and anonymous shared memory have a tmpfs that is mounted nowhere.
Result<FileSystems> file_systems_of(const fs::path& process) {
  const Result<std::string> mounts = read_kernel_file(process / "mountinfo");
  if (!mounts) return fail(mounts);
  const Result<Fd> memfd = create_memfd("sample", 0);
  struct stat sample{};
  if (!memfd || ::fstat(memfd->get(), &sample) != 0) return fail(Code::io, "cannot make a memfd");
  FileSystems types{{sample.st_dev, "tmpfs"}};
  std::istringstream lines(*mounts);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    std::string word;
    unsigned major = 0;
    unsigned minor = 0;
    char colon = 0;
    fields >> word >> word >> major >> colon >> minor;
    while (fields >> word && word != "-") continue;
    fields >> types[makedev(major, minor)];
  }
  return types;
}

// A line of `maps`.
struct Region {
  explicit Region(const std::string& line) {
    std::istringstream fields(line);
    uint64_t offset = 0;
    unsigned major = 0;
    unsigned minor = 0;
    char mark = 0;
    fields >> std::hex >> first >> mark >> bytes >> access >> offset >> major >> mark >> minor;
    bytes -= first;
    device = makedev(major, minor);
  }

  // Whether a store to it takes a page that Linux cannot simply drop again.
  bool takes_memory(const FileSystems& types) const {
    if (!access.starts_with("rw-")) return false;
    const auto type = types.find(device);
    if (type == types.end()) return device == 0;
    return type->second == "tmpfs" || (access.ends_with('p') && type->second != "hugetlbfs");
  }

  uint64_t first = 0;
  uint64_t bytes = 0;
  std::string access;
  dev_t device = 0;
};

// A guest may touch only the part of a virtio-mem device that its operator has asked for, which
// nothing here shows. Its pages count as they are touched, like another program's.
std::multiset<uint64_t> blocks_left_out(const launch::QemuCommand& command) {
  const auto is_virtio_mem = [](const std::string& word) { return word.contains("virtio-mem"); };
  std::multiset<uint64_t> sizes;
  if (std::ranges::none_of(command.words(), is_virtio_mem)) return sizes;
  for (const preload::Block& block : command.memory_blocks()) {
    if (!block.is_ram) sizes.insert(block.bytes);
  }
  return sizes;
}

Result<Regions> mapped_ram_of(const fs::path& process, const launch::QemuCommand& command) {
  const Result<std::string> maps = read_kernel_file(process / "maps");
  const Result<FileSystems> types = maps ? file_systems_of(process) : fail(maps);
  if (!types) return fail(types);
  const std::vector<preload::Block> blocks = command.memory_blocks();
  std::multiset<uint64_t> left_out = blocks_left_out(command);
  Regions ram;
  std::istringstream lines(*maps);
  for (std::string line; std::getline(lines, line);) {
    const Region region(line);
    const bool may_be_ram = region.bytes >= kSmallestDimmBytes ||
                            std::ranges::count(blocks, region.bytes, &preload::Block::bytes) > 0;
    if (!may_be_ram || !region.takes_memory(*types) || line.contains("/memfd:tcg-jit")) continue;
    if (left_out.extract(region.bytes).empty()) ram[region.first] = region.bytes;
  }
  return ram;
}

Result<uint64_t> touched_by(const fs::path& process) {
  const Result<std::string> status = read_kernel_file(process / "status");
  if (!status) return fail(status);
  return bytes_in_status(*status, "RssAnon") + bytes_in_status(*status, "RssShmem");
}

// By its cpuset, or as by `numactl --membind`. Empty if it is not confined.
Result<NodeSet> nodes_confining(const fs::path& process) {
  const Result<NodeSet> cpuset = confining_cpuset_of(process);
  if (!cpuset) return cpuset;
  const Result<std::string> start = read_kernel_file(process / "numa_maps", kPolicyBytes);
  if (!start) return fail(start);
  std::string policy;
  std::istringstream(*start) >> policy >> policy;
  return policy.starts_with("bind") ? parse_nodes(policy) : *cpuset;
}

using BoundBlocks = std::vector<std::pair<uint64_t, NodeSet>>;

BoundBlocks bound_by_options(const launch::QemuCommand& command) {
  BoundBlocks blocks;
  for (const auto& [bytes, nodes] : command.bound_blocks())
    blocks.emplace_back(bytes, parse_nodes(nodes));
  return blocks;
}

// For a QEMU with memory that was plugged in, of which its options say nothing.
Result<BoundBlocks> bound_in_kernel(const fs::path& process, const Regions& regions,
                                    KnownBindings& known) {
  if (regions != known.regions || !known.is_confirmed) {
    const Result<std::string> maps = read_kernel_file(process / "numa_maps");
    if (!maps) return fail(maps);
    known = {.regions = regions, .is_confirmed = regions == known.regions};
    std::istringstream lines(*maps);
    for (std::string line; std::getline(lines, line);) {
      uint64_t address = 0;
      std::string policy;
      std::istringstream(line) >> std::hex >> address >> policy;
      if (regions.contains(address) && policy.starts_with("bind"))
        known.nodes[address] = parse_nodes(policy);
    }
  }
  BoundBlocks blocks;
  for (const auto& [address, nodes] : known.nodes) blocks.emplace_back(regions.at(address), nodes);
  return blocks;
}

// Nothing cheap says which block has been touched, so each may have all that is untouched. The rest
// of the RAM lies on the process's own nodes.
void add_bindings(const BoundBlocks& blocks, const NodeSet& own_nodes, uint64_t ram_bytes,
                  UntouchedRam& ram) {
  const NodeSet all = nodes_allowed_here();
  const auto add = [&](const NodeSet& nodes, uint64_t bytes) {
    const int64_t pages = std::min(static_cast<int64_t>(bytes / kPageSize), ram.pages);
    if (nodes.any() && (all & ~nodes).any() && pages > 0) ram.bindings.push_back({nodes, pages});
  };
  for (const auto& [bytes, nodes] : blocks) {
    add(nodes, std::min(bytes, ram_bytes));
    ram_bytes -= std::min(bytes, ram_bytes);
  }
  add(own_nodes, ram_bytes);
}

}  // namespace

NodeSet parse_nodes(std::string_view text) {
  NodeSet nodes;
  const char* const end = text.data() + text.size();
  for (const char* at = text.data(); at < end;) {
    size_t first = 0;
    const auto [after_first, error] = std::from_chars(at, end, first);
    at = std::max(at + 1, after_first);
    if (error != std::errc()) continue;
    size_t last = first;
    if (at < end && *at == '-') at = std::from_chars(at + 1, end, last).ptr;
    for (size_t node = first; node <= last && node < nodes.size(); ++node) nodes.set(node);
  }
  return nodes;
}

Result<UntouchedRam> measure_unpaged_ram(pid_t process, uint64_t announced_bytes,
                                         KnownBindings& known, const fs::path& root) {
  const fs::path folder = root / "proc" / std::to_string(process);
  const Result<launch::QemuCommand> command = command_of(folder);
  const Result<uint64_t> touched = command ? touched_by(folder) : fail(command);
  const Result<Regions> regions = touched ? mapped_ram_of(folder, *command) : fail(touched);
  if (!regions) return fail(regions);
  uint64_t mapped = 0;
  for (const auto& [address, bytes] : *regions) mapped += bytes;
  const Result<fs::path> cgroup = memory_cgroup_of(process, root);
  if (failed_with(cgroup, Code::io)) return fail(cgroup);
  const uint64_t bytes = std::min(std::max(mapped, announced_bytes), kMaxVmBytes);
  UntouchedRam ram{.pages = static_cast<int64_t>((bytes - std::min(bytes, *touched)) / kPageSize),
                   .cgroup = cgroup.value_or(fs::path())};
  if (nodes_allowed_here().count() <= 1 || ram.pages == 0) return ram;
  const Result<NodeSet> own_nodes = nodes_confining(folder);
  if (!own_nodes) return fail(own_nodes);
  const bool is_as_started = mapped < announced_bytes || mapped == command->ram_bytes();
  const Result<BoundBlocks> blocks =
      is_as_started ? bound_by_options(*command) : bound_in_kernel(folder, *regions, known);
  if (!blocks) return fail(blocks);
  add_bindings(*blocks, *own_nodes, bytes, ram);
  return ram;
}

}  // namespace tierswap
