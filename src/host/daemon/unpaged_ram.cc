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
    uint64_t first = 0;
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

Result<uint64_t> mapped_ram_of(const fs::path& process, const launch::QemuCommand& command) {
  const Result<std::string> maps = read_kernel_file(process / "maps");
  const Result<FileSystems> types = maps ? file_systems_of(process) : fail(maps);
  if (!types) return fail(types);
  const std::vector<preload::Block> blocks = command.memory_blocks();
  std::multiset<uint64_t> left_out = blocks_left_out(command);
  uint64_t bytes = 0;
  std::istringstream lines(*maps);
  for (std::string line; std::getline(lines, line);) {
    const Region region(line);
    const bool may_be_ram = region.bytes >= kSmallestDimmBytes ||
                            std::ranges::count(blocks, region.bytes, &preload::Block::bytes) > 0;
    if (!may_be_ram || !region.takes_memory(*types) || line.contains("/memfd:tcg-jit")) continue;
    if (left_out.extract(region.bytes).empty()) bytes += region.bytes;
  }
  return bytes;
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

// Nothing cheap says which block has been touched, so each may have all that is untouched.
Result<> add_bindings(const fs::path& process, const launch::QemuCommand& command, int64_t pages,
                      UntouchedRam& ram) {
  const Result<NodeSet> own_nodes = nodes_confining(process);
  if (!own_nodes) return fail(own_nodes);
  const NodeSet all = nodes_allowed_here();
  const auto add = [&](const NodeSet& nodes, int64_t bound) {
    if (nodes.any() && (all & ~nodes).any() && bound > 0 && ram.pages > 0)
      ram.bindings.push_back({nodes, std::min(bound, ram.pages)});
  };
  for (const auto& [bytes, nodes] : command.bound_blocks()) {
    const int64_t bound = std::min(static_cast<int64_t>(bytes / kPageSize), pages);
    add(parse_nodes(nodes), bound);
    pages -= bound;
  }
  add(*own_nodes, pages);
  return {};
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
                                         const fs::path& root) {
  const fs::path folder = root / "proc" / std::to_string(process);
  const Result<launch::QemuCommand> command = command_of(folder);
  const Result<uint64_t> touched = command ? touched_by(folder) : fail(command);
  const Result<uint64_t> mapped = touched ? mapped_ram_of(folder, *command) : touched;
  if (!mapped) return fail(mapped);
  const Result<fs::path> cgroup = memory_cgroup_of(process, root);
  if (failed_with(cgroup, Code::io)) return fail(cgroup);
  const uint64_t bytes = std::min(std::max(*mapped, announced_bytes), kMaxVmBytes);
  UntouchedRam ram{.pages = static_cast<int64_t>((bytes - std::min(bytes, *touched)) / kPageSize),
                   .cgroup = cgroup.value_or(fs::path())};
  if (nodes_allowed_here().count() <= 1) return ram;
  const Result<> added =
      add_bindings(folder, *command, static_cast<int64_t>(bytes / kPageSize), ram);
  if (!added) return fail(added);
  return ram;
}

}  // namespace tierswap
