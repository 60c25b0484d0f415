// A whole cluster on this machine, each node a child process, all its files under one folder:
//
//   admin.toml, config/, keys/    written once, when the folder is new
//   host0/, pool0/, etcd0/        a node's disk, and nothing else
//   run/host0/                    its lock, rollback marker and sockets
//   logs/host0.log                its stderr
//   cluster.json                  there while the cluster runs
//
// Only the thread that started it may use it. The kernel kills the nodes if that thread exits.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <vector>

#include "admin/setup/plan.h"
#include "base/result.h"

namespace tierswap {

// A flag of `up` and `bench`, which pass it on to their hosts.
inline constexpr const char* kPinWaiverFlag = "--may-lose-pinned-stores";
inline constexpr const char* kPinWaiverHelp =
    "Page RAM even without the right to find pinned pages, which root has. An eviction can then "
    "lose what another process, such as a debugger, writes into a guest";

struct LocalNode {
  std::string name;  // "host/0", "pool/0" or "etcd/0".
  pid_t pid = 0;     // 0 while it is down.
  std::vector<std::string> argv;
  std::filesystem::path data;
  std::filesystem::path runtime;
  std::filesystem::path log;
  std::vector<std::string> addresses;  // "IP:port", each at which other nodes reach it.
  std::string metrics;
};

class LocalCluster {
 public:
  struct Hooks {
    // Called many times a second during the start. Returning false abandons the start.
    std::function<bool(const std::string& progress)> on_progress;
    // Called in each node's process just before its program starts. This is the place to enter a
    // network namespace, or to take a group id by which a firewall rule can tell the node's
    // packets.
    std::function<void(const LocalNode& node)> before_exec;
  };

  // Returns when every node serves and every host reaches the pool. A folder that already holds a
  // cluster keeps its data, addresses and settings, and of the plan only the waiver applies.
  static Result<std::unique_ptr<LocalCluster>> start(const std::filesystem::path& directory,
                                                     const ClusterPlan& plan, Hooks hooks = {});
  // Stops every node, paused ones too. The files stay.
  ~LocalCluster();

  const std::vector<LocalNode>& nodes() const;
  const LocalNode* find(const std::string& name) const;  // Null if there is none.

  // SIGKILL; returns when the process has gone. Harmless if the node is down.
  void kill(const std::string& name);
  // Starts a node that is down, and does not wait for it to serve. Harmless if it is up.
  Result<> restart(const std::string& name);
  // Notes the nodes that have exited since the last call, and returns their names.
  std::vector<std::string> reap();

  // Reserves the ports of the nodes that were added to its folder since the start.
  void reserve_added_ports();
  // For the process that has added one: waits for that, if a cluster runs in that folder.
  static void await_reservation(const std::filesystem::path& directory, const std::string& address);

 private:
  struct Parts;
  explicit LocalCluster(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

}  // namespace tierswap
