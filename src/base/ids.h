// Identifiers and counters. Each has its own type, so one cannot be passed for another.
#pragma once

#include <compare>
#include <cstdint>
#include <utility>
#include <vector>

namespace tierswap {

// A page's number within its VM. It indexes arrays everywhere, so it stays a plain integer.
using PageNo = uint32_t;

struct PageRange {
  PageNo first = 0;
  uint32_t count = 0;

  PageNo end() const { return first + count; }
  bool contains(PageNo page) const { return page >= first && page < end(); }
};

// Random, so a VM that is added under an old name inherits neither pages nor key.
enum class VmId : uint64_t {};

// Identifies the contents that one swap-out wrote. Versions are compared for equality only; the
// journal orders them. The top bit marks a memory guest's page, so that the pool's records alone
// show a VM's kind. The next marks a page of a swap disk that a hypervisor has held.
enum class Version : uint64_t { none = 0 };
inline constexpr uint64_t kMemoryVersionBit = uint64_t{1} << 63;
inline constexpr uint64_t kHeldVersionBit = uint64_t{1} << 62;

// The N of "pool/N".
enum class PoolNodeId : uint32_t {};

// A host, as what the pool grants space to and fences. It is the N of "host/N".
enum class OwnerId : uint32_t {};
constexpr uint32_t host_of(OwnerId owner) { return std::to_underlying(owner); }

// Identifies one run of an owner's process, and grows with each. The registry issues a new
// incarnation after a reboot or the loss of a disk; `boot` counts the restarts within one.
enum class Epoch : uint64_t {};
constexpr Epoch make_epoch(uint32_t incarnation, uint32_t boot) {
  return Epoch{uint64_t{incarnation} << 32 | boot};
}
constexpr uint32_t incarnation_of(Epoch epoch) { return std::to_underlying(epoch) >> 32; }

// The name of a segment or a catalog: an epoch and a count within it, so it is never reused.
struct Serial {
  Epoch epoch{};
  uint64_t count = 0;

  auto operator<=>(const Serial&) const = default;
};

// Tells the machines that a host has run on apart. It is not kept on their disks.
enum class MachineId : uint64_t { unknown = 0 };
// One run of a machine's kernel. Clones can share a MachineId, but never this, and none recurs.
enum class BootId : uint64_t { unknown = 0 };

// The machine that a host runs on.
struct HostMachine {
  MachineId id = MachineId::unknown;
  bool takes_over = false;  // An operator wants it to serve in place of another machine.
  BootId boot = BootId::unknown;
  // In which it has started the host's daemon, oldest first. Empty if it has kept no list.
  std::vector<BootId> earlier_boots = {};
};

// The serial number of a node's certificate. A renewal keeps it, and a revocation replaces it.
enum class KeyId : uint64_t { unknown = 0 };

// How many commits a disk has synced, and in which incarnation it synced the last one. A disk whose
// counter is below one that was seen earlier has lost commits: it is old, empty or damaged.
struct CommitCounter {
  uint32_t incarnation = 0;
  uint64_t commits = 0;
  // Where a host's disk reached this counter, in what etcd and the pool record. It is not compared.
  MachineId machine = MachineId::unknown;
  // Set by a host from each start until it changes a page or a VM: the counter of the last change.
  // It may have started on the wrong disk, and the right one then still lacks nothing. These are
  // not compared either. See rule 8 of lab/spec/ledger.md.
  uint32_t unchanged_since_incarnation = 0;
  uint64_t unchanged_since_commits = 0;
  uint64_t unused = 0;      // It keeps the layout of a rollback marker from release 0.1.0.
  uint64_t disk_nonce = 0;  // Only in the rollback marker; see Journal::has_own_marker().

  bool is_unchanged() const { return unchanged_since_incarnation != 0; }
  void set_unchanged_since(CommitCounter earlier) {
    unchanged_since_incarnation = earlier.incarnation;
    unchanged_since_commits = earlier.commits;
  }
  // A disk that has got this far has every change that was made up to this counter.
  CommitCounter last_change() const {
    if (!is_unchanged()) return *this;
    return {.incarnation = unchanged_since_incarnation, .commits = unchanged_since_commits};
  }

  bool operator==(const CommitCounter& other) const { return std::is_eq(*this <=> other); }
  std::strong_ordering operator<=>(const CommitCounter& other) const {
    return std::pair(incarnation, commits) <=> std::pair(other.incarnation, other.commits);
  }
};

enum class Tier : uint8_t { dram, local, pool };

}  // namespace tierswap
