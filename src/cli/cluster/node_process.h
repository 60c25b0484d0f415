// Starts, reaps and kills the processes of a local cluster's nodes.
#pragma once

#include <span>

#include "cli/cluster/local_cluster.h"

namespace tierswap {

// The child dies with the calling thread.
Result<> start_process(LocalNode& node, const std::function<void(const LocalNode&)>& before_exec);

// Whether the node's child has exited since the last call.
bool reap_process(LocalNode& node);

// Kills the nodes, also those that someone else started again, and waits until they have gone.
void kill_processes(std::span<LocalNode> nodes);

// The last line of the node's log.
std::string last_log_line(const LocalNode& node);

}  // namespace tierswap
