#include "pool/membership/silence_log.h"

#include "pool/membership/tuning.h"
#include "pool/store/changes.h"

namespace tierswap {

void SilenceLog::start() {
  for (const auto& [node, silence] : state_.silent_peers()) peers_.resume_silence(node, silence);
  scope_.spawn(record_loop());
}

Task<> SilenceLog::record_loop() {
  for (;;) {
    co_await loop_.sleep(tuning::kSilenceRecordInterval);
    if (peers_.reachable().empty()) continue;  // It may be this node that is cut off.
    PoolState::SilentPeers silent;
    for (const PoolNodeId node : peers_.all()) {
      const auto silence = std::chrono::floor<std::chrono::seconds>(peers_.silence_of(node));
      if (silence > tuning::kSilenceRecordInterval || !peers_.has_ever_answered(node))
        silent[node] = silence;
    }
    if (silent == state_.silent_peers()) continue;
    journal_.append(pool_change::silent_peers(silent));
    co_await journal_.durable();
  }
}

}  // namespace tierswap
