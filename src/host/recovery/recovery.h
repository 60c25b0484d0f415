// Rebuilds the index of a shard that has lost its disk: its VMs from the registry and its manifest,
// and their pages from the pool's newest catalog. Every other page of theirs is lost.
//
// What a recovery does not adopt is deleted afterwards. So while the pool holds pages that it
// cannot prove current or cannot list, it waits, until an operator tells it to discard them,
// or to trust the newest catalog that survives.
#pragma once

#include "format/refusal.h"
#include "host/pool_client/summary.h"
#include "host/recovery/catalog_proof.h"
#include "host/recovery/start_wait.h"

namespace tierswap {

class Recovery {
 public:
  struct Host {
    bool has_pool = true;  // If so, an empty list of members proves nothing.
    Bytes secret;
  };

  Recovery(Machine machine, Host host, PoolLinks& links, Index& index, IndexWriter& index_writer,
           uint64_t& corrupt_reads, StartWait& wait);

  // The index must be empty. What is adopted may be served only after it has been published.
  Task<> run();
  // Instead of run(), for a disk that is current although the host has run on another since. Each
  // page that the pool's catalog lists in the same version takes that place.
  Task<> find_moved_pages();
  // The pool nodes that run() has heard of and that have not left, with a link or without.
  const std::set<PoolNodeId>& members() const { return members_; }
  // That of the catalog which it went by.
  Serial horizon() const { return horizon_; }
  // Whether an operator has told it to delete pages.
  bool has_discarded() const { return has_discarded_; }

 private:
  using Listed = std::vector<pb::Catalog::Segment>;

  Task<uint64_t> read_last_restore();
  Task<std::vector<pb::VmSpec>> read_vms();
  Task<> add_forgotten_vms(std::vector<pb::VmSpec>& vms);
  void note_floor(const pb::CatalogFloor& floor);
  void note_manifest(const pb::SealedManifest& sealed);
  Task<pb::Catalog> find_vms_and_catalog(std::vector<pb::VmSpec>& vms);
  Task<pb::Catalog> find_catalog(bool has_vms);
  void wait_for_order(const CatalogProof& proof, bool is_proved);
  Task<std::optional<std::vector<NodeEvidence>>> poll_nodes();
  bool is_credible(PoolNodeId node, const pb::Reply& reply) const;
  Task<bool> read_other_parts(const std::vector<NodeEvidence>& nodes, pb::Catalog& catalog);
  Task<pb::Reply> ask(Link link, pb::Request request);
  Task<std::vector<pb::Reply>> ask_all(pb::Request request);
  Task<> add_segments(const pb::Catalog& catalog, pb::HostChange change);
  Task<> adopt_all(Listed segments);
  Task<bool> adopt(const pb::Catalog::Segment& listed);
  bool has_listed_slots(const Summary& summary, const pb::Catalog::Segment& listed) const;
  std::string purpose() const;
  void reserve_for_root(VmId vm);
  bool has_links_to_all() const;
  Task<> forget_absent(Listed& segments);
  Task<> account_for_unknown_vms();
  bool take_order_to_discard();
  Task<> fit_quotas();
  Task<> learn_guests();
  Task<uint32_t> read_guest_mark(VmState& vm);

  Loop& loop_;
  const Host host_;
  uint64_t nvm_bytes_;
  Registry registry_;
  PoolLinks& links_;
  Index& index_;
  IndexWriter& index_writer_;
  PoolReader reader_;
  StartWait& wait_;
  Duration call_timeout_;
  std::set<PoolNodeId> members_;
  std::set<PoolNodeId> forgers_;  // They have put other segments under a signed head.
  Serial horizon_;
  bool has_discarded_ = false;
  bool has_index_ = false;  // In find_moved_pages().
  bool is_catalog_proved_ = true;
  bool is_restored_ = false;  // Since this host's last roll call, as of the last poll.
  Serial floor_;
  Serial manifest_number_;
  pb::Manifest manifest_;                 // The highest that a node has shown.
  std::map<SlotName, Version> restored_;  // The slots that the refusal log has added.
  std::set<VmId> reserved_vms_;
  std::set<VmId> removed_vms_;              // Although the registry lists them.
  std::map<VmId, uint64_t> unknown_pages_;  // Current ones, of VMs that the registry does not list.
};

}  // namespace tierswap
