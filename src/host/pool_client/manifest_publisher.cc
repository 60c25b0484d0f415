#include "host/pool_client/manifest_publisher.h"

#include "format/manifest.h"
#include "format/serial.h"
#include "host/pool_client/tuning.h"
#include "registry/registry.h"

namespace tierswap {

ManifestPublisher::ManifestPublisher(Loop& loop, PoolLinks& links, Bytes host_secret, bool has_pool,
                                     pb::Manifest common)
    : loop_(loop),
      links_(links),
      secret_(std::move(host_secret)),
      has_pool_(has_pool),
      common_(std::move(common)),
      answered_(loop) {
  scope_.spawn(resend_loop());
}

uint64_t ManifestPublisher::publish(pb::Manifest manifest) {
  manifest.MergeFrom(common_);
  // The pool would not take it, and a start waits for that.
  if (manifest.ByteSizeLong() > kMaxManifestBytes - kManifestSealBytes &&
      manifest.machines_size() > kMaxFormerMachines) {
    manifest.clear_machines();
    manifest.add_machines(std::to_underlying(kUnlistedMachines));
  }
  if (made_ > 0 && manifest.SerializeAsString() == request_.put_manifest().manifest()) return made_;
  *request_.mutable_put_manifest() =
      seal_manifest(secret_, links_.owner(), {links_.epoch(), ++made_}, manifest);
  sign(links_.signer(), *request_.mutable_put_manifest());
  send_to_all();
  return made_;
}

Task<bool> ManifestPublisher::await_stored(uint64_t number) {
  const Time limit = loop_.now() + tuning::kManifestTimeout;
  for (Time reachable_at = loop_.now(); !is_stored(number);) {
    if (holds_for_majority([](const Link& link) { return link->reads.responsive(); }))
      reachable_at = loop_.now();
    const Time end = std::min(limit, reachable_at + tuning::kManifestUnreachableTimeout);
    if (loop_.now() >= end) break;
    co_await answered_.wait(std::min(end, loop_.now() + tuning::kManifestResendInterval));
  }
  co_return is_stored(number);
}

Task<> ManifestPublisher::resend_loop() {
  for (;;) {
    co_await links_.changed().wait_for(tuning::kManifestResendInterval);
    if (made_ > 0) send_to_all();
  }
}

void ManifestPublisher::send_to_all() {
  if (holds_for_majority([this](const Link& link) { return nodes_[link->id()].stored == made_; })) {
    stored_ = made_;
    answered_.notify();
  }
  if (links_.withholds_state()) return;
  for (const Link& link : links_.all()) {
    Node& node = nodes_[link->id()];
    if (node.connection != link->reads.connections()) node.stored = 0;
    if (node.stored == made_ || node.is_sending || !link->reads.responsive()) continue;
    node.is_sending = true;
    scope_.spawn(send(link));
  }
}

Task<> ManifestPublisher::send(Link link) {
  const Serial number{links_.epoch(), made_};
  const uint64_t connection = link->reads.connections();
  const pb::Reply reply =
      co_await links_.call(link, &PoolLink::reads, request_, tuning::kManifestTimeout);
  // The answer must count towards a majority of the present members, even if etcd is down.
  const bool knows_members = co_await links_.learn_members(link, reply.progress());
  const bool is_held = knows_members && decode(reply.progress().manifest().number()) == number;
  nodes_[link->id()] = {is_held ? number.count : 0, connection, false};
  if (is_held) send_to_all();
}

bool ManifestPublisher::holds_for_majority(const std::function<bool(const Link&)>& holds) const {
  if (links_.all().empty()) return !has_pool_;
  const size_t count = std::ranges::count_if(links_.all(), holds);
  return 2 * count > links_.all().size();
}

}  // namespace tierswap
