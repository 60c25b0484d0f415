// Finds the QEMUs that run on this host, paged or not, and the memory that each holds. It belongs
// to the control loop.
//
// It reads /proc when it is asked. So it also finds guests that began before
// tierswap was installed, or while the daemon was down. A QEMU is this host's if it would find the
// host's socket folder, and only one that the daemon's user may inspect is found.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "format/status.pb.h"
#include "io/signal.h"
#include "launch/qemu_command.h"

namespace tierswap {

// Any user may have started it, so its texts are cut to one short line.
struct Qemu {
  pid_t pid = 0;
  std::string name;
  std::string uuid;
  uint64_t ram_bytes = 0;
  std::string memory_socket;              // If it has started paged.
  std::string why_unpaged;                // Otherwise, if its launcher has said.
  uint64_t private_bytes = 0;             // With hugetlbfs's pages.
  uint64_t shared_bytes = 0;              // What it has mapped, so with paged RAM.
  uint64_t memfd_bytes = 0;               // In its own memory back ends, so without.
  std::vector<uint64_t> device_blocks{};  // The sizes of back ends that are no RAM, as of ivshmem.
};

// Of a QEMU or its launcher, given its folder in /proc. It fails with `not_found` if that has
// ended.
Result<launch::QemuCommand> command_of(const std::filesystem::path& process);

// It blocks, and may do so for as long as a process hangs in the kernel. Without a socket
// folder, it finds every QEMU of the machine. It fails rather than leave one out.
Result<std::vector<Qemu>> list_qemus(const std::filesystem::path& proc,
                                     const std::optional<std::filesystem::path>& socket_folder);

struct Accounting {
  std::string vm;  // Of its RAM, while that is paged.
  std::string why_unpaged;
  uint64_t unpaged_bytes = 0;
};

Accounting account_for(const Qemu& qemu, const pb::ShardStatus& host);

class QemuCensus {
 public:
  QemuCensus(Loop& loop, std::filesystem::path socket_folder)
      : loop_(loop), socket_folder_(std::move(socket_folder)), ended_(loop) {}

  const std::filesystem::path& socket_folder() const { return socket_folder_; }

  // It has every QEMU that ran throughout the call. Calls that overlap share one look.
  Task<Result<std::vector<Qemu>>> take();
  // For the metrics, which anybody may ask for, and which must not wait for a QEMU that hangs. It
  // may be a second old, or as old as the last scrape while looks are slow.
  Task<Result<std::vector<Qemu>>> take_recent();

 private:
  Task<Result<std::vector<Qemu>>> take_by(Time deadline);
  Task<> look();

  Loop& loop_;
  std::filesystem::path socket_folder_;
  uint64_t looks_begun_ = 0;
  uint64_t looks_ended_ = 0;
  Result<std::vector<Qemu>> found_;
  Time found_at_ = Time::min();
  Signal ended_;
  Scope tasks_;
};

}  // namespace tierswap
