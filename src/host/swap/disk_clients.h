// The processes that use one VM, and the rules for which others may. It belongs to the shard's
// loop.
//
// A hypervisor that opens the disk, or a guest that attaches its memory, holds the VM until it
// exits. File permissions cannot keep its neighbours out, since they may have the same user.
//
// After a restart of the daemon, QEMU connects again only when its guest next touches the disk,
// which may take days. So all of this is kept in a file beside the socket, which is written before
// a process is let in. A client of an earlier daemon counts as a user until it has connected again
// or has exited.
#pragma once

#include <filesystem>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "host/swap/client_process.h"

namespace tierswap {

class DiskClients {
 public:
  enum class Role : uint8_t { tool, hypervisor };

  struct Connection {
    ClientProcess process;
    std::shared_ptr<const Fd> socket;
  };

  // `last_user` is the one that the journal has. The file's, if there is one, replaces it.
  explicit DiskClients(std::optional<uid_t> last_user = {}) : last_user_(last_user) {}

  // Loads what `file` lists. A file that does not exist lists nothing.
  Result<> load(const std::filesystem::path& file);
  // Loads it, and keeps it up to date from now on.
  Result<> remember_in(const std::filesystem::path& file);

  // Whether a process may open the disk. If it may, call add() without waiting in between.
  Result<> check_client(const ClientProcess& process, Role role, bool has_pages) const;
  // Whether another user's hypervisor has hung up, and its session has yet to end. Until then one
  // of its writes may still become a page, so check_client() refuses this process.
  bool is_other_user_leaving(const ClientProcess& process) const;
  bool is_any_leaving() const;  // The same for any client.
  // Fails, and changes nothing, if the file cannot be written. `connection` lives until remove().
  Result<> add(const Connection& connection, Role role);
  void remove(const Connection& connection);

  // Whether it holds the disk, uses it, or was the last to leave it. A process stays the same
  // through an exec, which closes its connection.
  bool has_admitted(const ClientProcess& process) const;

  // The last hypervisor, unless it has exited.
  std::optional<ClientProcess> holder() const;
  // The same, unless it has closed the disk, as after `virsh detach-disk`.
  std::optional<ClientProcess> holder_with_open_disk() const;
  // The user of the last hypervisor, whose pages the disk may still have.
  std::optional<uid_t> last_user() const { return last_user_; }
  // Forgets a hypervisor that would have been refused a disk with this user's pages.
  Result<> reserve_for(uid_t user);
  bool has_hypervisor_exited() const { return last_user_ && !holder(); }

  // The same for a memory guest.
  Result<> check_guest(const ClientProcess& process) const;
  Result<> set_guest(const ClientProcess& process, uint32_t pages);
  const std::optional<ClientProcess>& guest() const { return guest_; }
  // The size at which this process was last admitted as the guest, or zero. It cannot forge that.
  uint32_t pages_admitted(const ClientProcess& process) const;

  // Describes one of the disk's users, for an error message. Empty if there is none.
  std::optional<std::string> describe_one() const;

 private:
  std::vector<ClientProcess> users() const;
  Result<> save();

  std::list<const Connection*> connected_;
  std::vector<ClientProcess> expected_;  // Connected when an earlier daemon ended, and not since.
  // The last of each, which may have exited.
  std::optional<ClientProcess> hypervisor_;
  std::optional<ClientProcess> guest_;
  std::optional<ClientProcess> last_to_leave_;
  uint32_t guest_pages_ = 0;
  std::optional<uid_t> last_user_;
  Fd file_;
  std::string saved_;  // What the file holds.
};

}  // namespace tierswap
