// A reboot takes the rollback marker's list of the counters that have left this machine. So the
// seal of each commit has a note of that list, by which the next start can tell a change of a
// future that was undone. See host/pool_client/counter_labels.h.
//
// A counter leaves after its seal, so the note must also explain those that are yet to be sent.
// Each commit has a *stamp* from the clock, and a counter leaves with the stamp of the latest one.
// Another history makes its commits at other times.
//
// These functions do no I/O.
#pragma once

#include <algorithm>
#include <vector>

#include "format/journal.pb.h"
#include "io/rollback_marker.h"

namespace tierswap {

using SentNote = pb::Superblock::SentNote;

// Counters get the former stamp for as long as the seal is being written.
inline SentNote note_of(const RollbackMarker::Sent& sent, CommitCounter sealed,
                        uint32_t former_stamp, uint32_t stamp) {
  using Label = RollbackMarker::Sent::Label;
  SentNote note;
  if (sent.incarnation != sealed.incarnation) return note;
  note.set_incarnation(sealed.incarnation);
  note.set_commits(sealed.commits);
  note.set_commits_to_registry(sent.commits_to_registry);
  note.set_settled_commits(sent.settled_commits);
  std::vector<Label> unchecked;
  std::ranges::copy_if(sent.labels, std::back_inserter(unchecked),
                       [&](Label it) { return it.commits > sent.settled_commits; });
  std::ranges::sort(unchecked, {}, &Label::commits);
  for (const auto& [label, commits] : unchecked) {
    note.add_labels(label);
    note.add_label_ages(sealed.commits - std::min(commits, sealed.commits));
  }
  if (former_stamp != 0) note.add_stamps(former_stamp);
  note.add_stamps(stamp);
  return note;
}

// For a replay. A commit that a crash has left without its seal has no note of its own. But on a
// copy of the disk that was taken just then, its counter may have left since.
inline void extend_note(SentNote& note, const pb::Commit& commit) {
  if (commit.incarnation() != note.incarnation() || commit.number() != note.commits() + 1) return;
  note.set_commits(commit.number());
  for (uint64_t& age : *note.mutable_label_ages()) ++age;
  note.add_stamps(commit.stamp());
}

// To save room. The note then says nothing of the pool's counters up to that label's highest.
inline void forget_oldest_label(SentNote& note) {
  note.set_settled_commits(std::max(note.settled_commits(), note.commits() - note.label_ages(0)));
  note.mutable_labels()->erase(note.labels().begin());
  note.mutable_label_ages()->erase(note.label_ages().begin());
}

// Whether this disk has a commit of that number, and cannot have sent it so.
inline bool denies_sending(const SentNote& note, CommitCounter counter, uint64_t label,
                           uint32_t stamp) {
  for (int i = 0; i < std::min(note.labels_size(), note.label_ages_size()); ++i) {
    if (note.labels(i) == label && counter.commits <= note.commits() - note.label_ages(i))
      return false;
  }
  return !counter.is_unchanged() && counter.incarnation == note.incarnation() &&
         counter.commits > note.settled_commits() && counter.commits <= note.commits() &&
         std::ranges::count(note.stamps(), stamp) == 0;
}

// Likewise for the counter in the registry's record, which has a stamp and no label.
inline bool denies_publishing(const SentNote& note, CommitCounter counter, uint32_t stamp) {
  return !counter.is_unchanged() && counter.incarnation == note.incarnation() &&
         counter.commits > note.commits_to_registry() && counter.commits <= note.commits() &&
         std::ranges::count(note.stamps(), stamp) == 0;
}

}  // namespace tierswap
