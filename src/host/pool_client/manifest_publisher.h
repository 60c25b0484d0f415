// Keeps a shard's latest manifest (format/manifest.h) on every pool node that it can reach. The
// publisher belongs to the shard's loop.
#pragma once

#include "host/pool_client/pool_links.h"

namespace tierswap {

class ManifestPublisher {
 public:
  // The fields of `common` go into every manifest.
  ManifestPublisher(Loop& loop, PoolLinks& links, Bytes host_secret, bool has_pool,
                    pb::Manifest common);

  Epoch epoch() const { return links_.epoch(); }
  // Whether the host uses no pool. An empty list of members alone does not show that.
  bool is_without_pool() const { return !has_pool_ && links_.all().empty(); }

  // Returns the manifest's number, which is the last one's if it says the same.
  uint64_t publish(pb::Manifest manifest);
  // Whether a majority of the members has stored that one, or a later one. A cluster without a pool
  // needs none.
  bool is_stored(uint64_t number) const { return stored_ >= number; }
  // Returns is_stored(), once that is true or the pool has had enough time.
  Task<bool> await_stored(uint64_t number);

 private:
  struct Node {
    uint64_t stored = 0;
    uint64_t connection = 0;  // On a later one, the node may have a new disk.
    bool is_sending = false;
  };

  Task<> resend_loop();
  void send_to_all();
  Task<> send(Link link);
  bool holds_for_majority(const std::function<bool(const Link&)>& holds) const;

  Loop& loop_;
  PoolLinks& links_;
  const Bytes secret_;
  const bool has_pool_;
  const pb::Manifest common_;
  pb::Request request_;
  uint64_t made_ = 0;
  uint64_t stored_ = 0;
  std::map<PoolNodeId, Node> nodes_;
  Signal answered_;
  Scope scope_;
};

}  // namespace tierswap
