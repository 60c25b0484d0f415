// The first half of a shard's start, which changes nothing on its disk. It gathers evidence, takes
// an epoch, fences the pool, and waits for whatever the verdict (verdict.h) needs: a node or an
// operator. It belongs to the shard's loop.
#pragma once

#include "host/recovery/recovery.h"
#include "host/recovery/survey.h"
#include "journal/journal.h"

namespace tierswap {

struct StartPlan {
  Verdict verdict;
  Epoch epoch{};
  bool is_trusted = false;  // An operator has let it go on without etcd or without the pool.
  bool is_known_to_pool = false;
  std::vector<pb::Witness> heard;
  // The rest is empty for a start that resumes.
  pb::Era era;
  Serial witness_set;
  pb::HostChange::Members members;
  Inheritance inheritance;
};

class Start {
 public:
  // It is called once the pool has been heard, before anything is written anywhere.
  using CheckSecret = std::function<Task<Result<>>(std::map<PoolNodeId, pb::SealedManifest>)>;

  Start(Machine machine, const LedgerOwner& owner, Journal& journal, Index& index, StartWait& wait,
        CheckSecret check_secret);

  // Fails only on what an operator must mend.
  Task<Result<StartPlan>> run();

 private:
  Result<Evidence> gather();
  Task<> wait_at(const Verdict& verdict, const Evidence& evidence);
  Task<> call_for_rival(StoredRoot stored);
  Task<> take_epoch(StoredRoot stored, uint32_t above, bool is_new_host);
  bool awaits_stragglers(const Evidence& evidence) const;
  bool has_lost_epoch(const Evidence& evidence) const;
  Task<bool> inherit(const Evidence& evidence, StartPlan& plan);
  bool settle_doubt(const Evidence& evidence, StartPlan& plan);

  Machine machine_;
  const LedgerOwner& owner_;
  Journal& journal_;
  Index& index_;
  StartWait& wait_;
  CheckSecret check_secret_;
  Survey survey_;
  std::optional<Epoch> epoch_;
  uint32_t last_tried_ = 0;  // An incarnation is used once, even if a restore has undone its swap.
  pb::Era era_;
  std::optional<uint64_t> called_in_era_;  // In which a rival has had time to answer.
  CommitCounter missed_change_;            // What has shown the disk to be old may fall silent.
  std::set<Obstacle> overruled_;
  Obstacle offered_ = Obstacle::none;
};

// Why a daemon stops if etcd has given its place to another.
std::string other_process(OwnerId host);
// What an order of trust-disk puts at risk.
extern const char* const kCostOfTrust;

}  // namespace tierswap
