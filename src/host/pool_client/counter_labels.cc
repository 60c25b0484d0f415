#include "host/pool_client/counter_labels.h"

#include <ranges>

#include "format/unchecked_counters.h"
#include "host/pool_client/tuning.h"
#include "registry/signatures.h"

namespace tierswap {

using Label = RollbackMarker::Sent::Label;

pb::CommitCounter CounterLabels::for_pool(CommitCounter counter) {
  const auto is_unchecked = [this](Label it) { return it.commits > sent_.settled_commits; };
  return labelled(counter, pool_label_,
                  std::ranges::count_if(sent_.labels, is_unchecked) >= tuning::kMaxFreshLabels);
}

pb::CommitCounter CounterLabels::for_registry(CommitCounter counter, bool is_unbroken) {
  return labelled(counter, registry_label_, is_unbroken);
}

pb::CommitCounter CounterLabels::labelled(CommitCounter counter, uint64_t& label,
                                          bool keeps_label) {
  pb::CommitCounter encoded = encode(counter);
  if (counter.is_unchanged() || counter.incarnation != sent_.incarnation) return encoded;
  Label* slot = std::ranges::find(sent_.labels, label, &Label::label);
  if (!keeps_label || slot == sent_.labels.end() || slot->commits <= checked_commits_) {
    slot = std::ranges::min_element(sent_.labels, {}, &Label::commits);
    sent_.settled_commits = std::max(sent_.settled_commits, slot->commits);
    // Random numbers would go back with the machine, and come again. So does the clock, but this
    // call is not made in the very same nanosecond.
    label = static_cast<uint64_t>(loop_.now().time_since_epoch().count());
    *slot = {.label = label};
  }
  slot->commits = std::max(slot->commits, counter.commits);
  encoded.set_label(label);
  encoded.set_checked_commits(checked_commits_);
  encoded.set_stamp(stamp_());
  return encoded;
}

// A run of a later incarnation may repeat a change of this one, so the signature's epoch counts
// too.
std::optional<CommitCounter> CounterLabels::find_foreign(Signer& signer, OwnerId owner,
                                                         const pb::Progress& progress) const {
  for (const auto& shown : progress.unchecked() | std::views::take(kMaxUncheckedCounters)) {
    const CommitCounter counter = decode(shown);
    const auto explains_it = [&](Label own) {
      return own.label == shown.label() && own.commits >= counter.commits;
    };
    if (!counter.is_unchanged() && counter.incarnation == sent_.incarnation &&
        incarnation_of(Epoch{shown.signature().epoch()}) == sent_.incarnation &&
        counter.commits > sent_.settled_commits &&
        std::ranges::none_of(sent_.labels, explains_it) && is_signed(signer, owner, shown))
      return counter;
  }
  return {};
}

void CounterLabels::note_checked(CommitCounter counter) {
  if (counter.incarnation != sent_.incarnation) return;
  checked_commits_ = std::max(checked_commits_, counter.commits);
  sent_.settled_commits = std::max(sent_.settled_commits, counter.commits);
}

}  // namespace tierswap
