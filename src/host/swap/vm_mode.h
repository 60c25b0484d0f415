// Keeps a VM from being a swap disk and a guest's memory at once, since each would change the
// other's pages. The VM's two front ends share it, on its shard's loop.
//
// A VM starts as a disk. A memory guest may take it while it has no client and no page, and from
// then on it is memory permanently, which its spec records. That record is appended to the journal
// before any of the guest's pages, so none is durable without it. One bit of each page's version
// carries it into the pool.
#pragma once

#include "host/swap/disk_clients.h"
#include "host/swap/swap_space.h"

namespace tierswap {

// In the name of a VM that ends with its guest. See host/daemon/transient_vms.h.
inline constexpr char kTransientMark = '@';
inline bool is_transient(const pb::VmSpec& vm) { return vm.name().contains(kTransientMark); }

class VmMode {
 public:
  // A user that a recovery has lost is the one that the socket folder names, or else root. The
  // first client journals that, so the folder is never asked about pages that arrive from then on.
  explicit VmMode(SwapSpace& space)
      : space_(space),
        disk_clients_(space.holder_user() == kUnknownUser ? 0 : space.holder_user()) {}

  bool is_memory() const { return taken_ || space_.spec().is_memory(); }

  DiskClients& disk_clients() { return disk_clients_; }

  // The journal knows best whose pages the disk has, since `file` may tell of a time in which the
  // host ran on another disk.
  Result<> remember_clients_in(const std::filesystem::path& file) {
    if (Result<> remembered = disk_clients_.remember_in(file); !remembered) return remembered;
    const std::optional<uint32_t> user = space_.holder_user();
    if (!user || user == kUnknownUser || !space_.has_pages()) return {};
    return disk_clients_.reserve_for(*user);
  }

  // Whether a process may open the disk.
  Result<> check_disk_client(const ClientProcess& process, DiskClients::Role role) const {
    if (is_transient(space_.spec()) && !process.is_privileged() &&
        disk_clients_.has_hypervisor_exited()) {
      return fail(Code::conflict, "VM " + space_.spec().name() + " has ended with its guest");
    }
    if (!is_memory()) return disk_clients_.check_client(process, role, space_.has_pages());
    return fail(Code::conflict,
                "VM " + space_.spec().name() +
                    " is a guest's memory, not a swap disk; add another VM for the disk");
  }

  // The holder's user is journaled before any of its pages, so that a reboot does not forget it.
  Result<> add_disk_client(const DiskClients::Connection& client, DiskClients::Role role) {
    const Result<> added = disk_clients_.add(client, role);
    if (added) space_.record_holder_user(disk_clients_.last_user());
    return added;
  }

  // Whether a memory guest may attach.
  Result<> check_not_a_disk() const {
    const bool has_client = disk_clients_.describe_one().has_value();
    if (is_memory() || (!has_client && space_.used_pages() == 0)) return {};
    const char* evidence = has_client ? "has a client" : "holds pages";
    return fail(Code::conflict, "VM " + space_.spec().name() + " is a swap disk, and " + evidence +
                                    "; add another VM, or remove this one and add it again");
  }

  void take_as_memory() {
    if (!is_memory()) space_.record_as_memory();
    taken_ = true;
  }
  // At a start, for a VM whose lock file shows that it has had a memory guest.
  void recall_as_memory() {
    if (!is_memory()) space_.recall_as_memory();
    taken_ = true;
  }

 private:
  SwapSpace& space_;
  DiskClients disk_clients_;
  bool taken_ = false;  // The spec changes only once the record is committed.
};

}  // namespace tierswap
