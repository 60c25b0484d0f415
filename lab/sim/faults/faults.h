// The faults. Each is a coroutine that injects the fault, waits, and then undoes what can be
// undone. They run on the world's loop, and may overlap unless a comment says otherwise.
#pragma once

#include "sim/cluster.h"

namespace tierswap::sim {

// To processes and machines.
Task<> crash_node(Cluster& cluster);
Task<> crash_node_again_and_again(Cluster& cluster);
Task<> crash_every_node(Cluster& cluster);
Task<> pause_node(Cluster& cluster);
Task<> slow_node(Cluster& cluster);
Task<> jump_clock(Cluster& cluster);
Task<> duplicate_host(Cluster& cluster);
Task<> duplicate_pool_node(Cluster& cluster);

// Reloads of a host's daemon.
Task<> reload_host(Cluster& cluster);
Task<> reload_onto_a_damaged_journal(Cluster& cluster);  // With no other fault beside it.

// Writes that land late.
Task<> stall_drive(Cluster& cluster);
Task<> deliver_etcd_changes_late(Cluster& cluster);

// A second fault during a host's start.
Task<> disturb_a_start(Cluster& cluster);
Task<> interrupt_a_catch_up(Cluster& cluster);     // With no other fault beside it.
Task<> announce_a_restore_late(Cluster& cluster);  // Likewise.

// To the network and the registry.
Task<> cut_link(Cluster& cluster);
Task<> split_cluster(Cluster& cluster);
Task<> cut_host_off_for_long(Cluster& cluster);
Task<> reset_connections(Cluster& cluster);
Task<> disrupt_etcd(Cluster& cluster);

// To disks.
Task<> fail_syncs(Cluster& cluster);
Task<> fail_reads(Cluster& cluster);
Task<> lose_host_disk(Cluster& cluster);
Task<> mislay_host_disk(Cluster& cluster);
Task<> lose_pool_disk(Cluster& cluster);
Task<> lose_disks_in_turn(Cluster& cluster);          // With no other fault beside it.
Task<> roll_back_into_etcd_outage(Cluster& cluster);  // Likewise.
Task<> damage_last_copy(Cluster& cluster);            // Likewise.
Task<> damage_sector(Cluster& cluster);
Task<> damage_block(Cluster& cluster);
Task<> damage_last_commit(Cluster& cluster);
Task<> damage_end_of_journal(Cluster& cluster);
Task<> damage_many_blocks(Cluster& cluster);

// To a host's disk, in a healed cluster at rest, with no other fault beside them.
Task<> lose_host_disk_after_refusal(Cluster& cluster);
Task<> roll_back_host_with_its_marker(Cluster& cluster);
Task<> duplicate_host_beside_a_minority(Cluster& cluster);

// That only make data look lost.
Task<> misread_in_passing(Cluster& cluster);
Task<> misread_local_records(Cluster& cluster);
Task<> lose_power_over_misread_sectors(Cluster& cluster);
Task<> lose_power_over_a_misread_move(Cluster& cluster);
Task<> misread_pool_copies(Cluster& cluster);
Task<> start_with_wrong_secret(Cluster& cluster);
Task<> lose_host_disk_and_secret(Cluster& cluster);

// What operators and guests do at the worst time.
Task<> replace_vm(Cluster& cluster);
Task<> reuse_name(Cluster& cluster);
Task<> change_quota(Cluster& cluster);
Task<> change_resident_limit(Cluster& cluster);
Task<> change_memory_cap(Cluster& cluster);
Task<> replace_guest(Cluster& cluster);
Task<> replace_pool_node(Cluster& cluster);
Task<> restore_etcd(Cluster& cluster);
Task<> restore_etcd_beside_lost_disks(Cluster& cluster);
Task<> retire_host(Cluster& cluster);
Task<> retire_pool_node(Cluster& cluster);
Task<> retire_unstarted_pool_node(Cluster& cluster);
Task<> restart_retired_node(Cluster& cluster);

// Helpers for the faults above. any_node() picks a host about as often as a pool node.
Node& any_node(Cluster& cluster);
// Waits until just after one of the node's next writes or messages. A random instant would seldom
// fall between a write and its sync, or between a request and its answer.
Task<> wait_until_mid_operation(Cluster& cluster, Node& node);
Future<> random_pause(Cluster& cluster);
Task<bool> wait_until(Cluster& cluster, std::function<bool()> holds, Duration limit);
// A sector of encrypted contents, which is no part of a journal.
bool looks_random(ByteView sector);
Damage any_damage(Random& random);
bool only_etcd_knows_drops(Cluster& cluster, const Host& host);
Task<> lose_disk(Cluster& cluster, Node& node);
// Whether some evidence of every commit would survive the loss of this disk. If not, no system
// could keep the promises, and the fault is not played.
bool may_go_back(Cluster& cluster, const PoolServer& server, const Image& next_disk);
bool leaves_evidence(Cluster& cluster, const PoolServer& server, const Image& next_disk = {});
void wipe(Cluster& cluster, Node& node);  // And leaves it stopped.
Task<> order_drain(Cluster& cluster, PoolServer& leaver);
Task<> order_host_removal(Cluster& cluster, uint32_t host);
Task<> repeat_pool_removals(Cluster& cluster);
Task<> remove_nodes_that_one_saw_drain(Cluster& cluster);
Task<> replace_dead_pool_node(Cluster& cluster, PoolServer& dead);

}  // namespace tierswap::sim
