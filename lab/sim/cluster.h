// The nodes of one simulation. It also tracks which pages the faults may have destroyed and when a
// host may refuse a write, so that the checker can tell an allowed failure from a bug.
#pragma once

#include "sim/harm_ledger.h"
#include "sim/host.h"
#include "sim/plan.h"
#include "sim/pool_server.h"

namespace tierswap::sim {

class Cluster {
 public:
  // No node is started yet, and there are no VMs.
  Cluster(World& world, Plan cluster_plan);

  PoolServer& add_pool_node();
  // Moves the host to `retired_hosts`. Returns its successor, which is not started yet.
  Host& replace_host(Host& old);
  // Size, quota and kind of guest are left to chance.
  void order_vm(Host& host, uint32_t pages, Activity activity, std::string name = {});

  std::vector<Node*> nodes();  // Those not retired.
  std::vector<Node*> retired_by_force();
  std::vector<PoolServer*> pool();
  std::vector<Tenant*> tenants();

  // Every fault that harms a disk reports it here, at once. Losing a host's disk may lose any of
  // its pages that had not settled in the pool. The HarmLedger knows what any other harm may lose.
  void note_lost_disk(Node& node);
  void note_old_disk(Node& node);  // Just before note_lost_disk(), unless the disk is empty.
  void note_bad_sector(Node& node);
  // Two pool disks were harmed with no repair in between. That excuses no lost page, but a catalog
  // may be gone, and a segment may be beyond repair.
  bool pool_may_have_lost_pages() const { return pool_may_have_lost_pages_; }

  // With their disks, or by leaving, whether or not repairs came in between.
  size_t pool_nodes_lost_since_healing() const;
  bool was_etcd_restored_since_healing() const {
    return world.etcd.restores > restores_when_healed_;
  }
  bool had_etcd_a_cold_start_since_healing() const {
    return world.etcd.cold_starts > cold_starts_when_healed_;
  }
  // Whether so many pool nodes hold what is guaranteed, beside the pages of hosts that overbook.
  bool reservations_fit(uint64_t nodes);

  // Called a few times a second, since a refusal ends a wait during which room may come free.
  void note_who_lacks_room();

  void log_statuses();

  // A fault-free period lasts from when the cluster is seen healthy until the next fault. During
  // one, a host may refuse a write only if the tiers are full.
  void begin_fault_free_period();
  // The same, while one pool node stays lost.
  void begin_degraded_period() { fault_free_since_ = world.now(); }
  void end_fault_free_period() { fault_free_since_ = kNever; }

  World& world;
  const Plan plan;
  Computer admin{world, "admin"};
  Registry registry{admin.etcd};
  std::list<PoolServer> pool_servers;
  std::list<Host> hosts;
  std::list<Host> retired_hosts;
  HarmLedger harm{hosts, pool_servers};
  bool pool_has_changed = false;
  bool etcd_may_go_back = false;  // Beside lost disks, so it must not be the last to know anything.
  // A node has joined in place of one that does not drain yet. Admission cannot know that, so the
  // operator asks for no more room meanwhile.
  bool drain_is_coming = false;

 private:
  void inspect_message(const Port& from, const Port& to, ByteView message);
  void add_host();
  void note_pool_harm(PoolServer& server, HarmLedger::Harm kind);
  bool lacks_room(Host& host);
  bool may_refuse(Host& host);
  bool may_take_back();
  bool is_backed(const Host& host);
  uint64_t room_on(uint64_t nodes) const;
  uint64_t pool_room();
  uint64_t room_for(Host& host);

  Time fault_free_since_ = kNever;
  Time healed_at_;
  uint64_t restores_when_healed_ = 0;
  uint64_t cold_starts_when_healed_ = 0;
  uint64_t revivals_when_healed_ = 0;
  std::set<const PoolServer*> gone_when_healed_;
  bool pool_may_have_lost_pages_ = false;
  bool lost_pages_may_be_back_ = false;
  uint32_t vms_ordered_ = 0;
};

}  // namespace tierswap::sim
