// Tells whether a node's disk is the one that it last acknowledged from, and keeps the evidence for
// next time: in the witness at every commit, and in the registry every second.
//
// A node starts by calling examine(). It then commits, together, the incarnation and whatever the
// verdict means to it, calls confirm(), and only then answers anyone.
#pragma once

#include "journal/journal.h"
#include "registry/registry.h"

namespace tierswap {

struct DiskVerdict {
  bool lost_data = false;  // Old or empty, after the node had served.
  uint32_t incarnation = 0;
};

class DiskCheck {
 public:
  DiskCheck(Machine machine, Journal& journal, std::string disk_name);

  // What a pool node's disk says, which is put back if the registry forgets it.
  std::function<void(pb::DiskRecord&)> add_to_record = [](pb::DiskRecord&) {};

  // Tells it of a mark that the disk is known to have reached, from another source.
  void add_evidence(CommitCounter counter) { evidence_ = std::max(evidence_, counter); }

  // Before the journal starts. After a reboot, waits for the registry and passes its counter to
  // Journal::note_synced(), which fails if the disk may be damaged. Otherwise returns at once.
  Task<Result<>> consult_registry();

  // If the witness vouches for the disk, keeps the incarnation and needs no registry. Otherwise
  // waits for the registry, and takes a new incarnation, which is also above `above`. It may be
  // called again, to get past an incarnation that turned out to be taken.
  Task<DiskVerdict> examine(uint32_t above = 0);

  // Records a new incarnation in the registry, and keeps the mark there fresh from then on. Halts
  // the node as soon as another process has taken a later incarnation. With `insist`, it waits
  // for the registry even if the witness has vouched.
  Task<> confirm(bool insist = false);
  // The same without any wait, on an operator's word.
  void publish_in_background() { publisher_.emplace().spawn(keep_publishing()); }

  // The furthest mark that this process has seen the registry hold.
  CommitCounter published() const { return published_; }

 private:
  Task<DiskVerdict> take_incarnation(uint32_t above);
  Task<bool> publish_counter(int retries = 2);
  Task<> keep_publishing();

  Machine machine_;
  Journal& journal_;
  Registry registry_;
  std::string name_;
  uint32_t incarnation_ = 0;
  CommitCounter evidence_;
  CommitCounter published_;
  bool vouched_ = false;
  std::optional<Scope> publisher_;
};

}  // namespace tierswap
