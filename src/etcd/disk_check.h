// Decides whether a member's disk may be believed: its log, its snapshot and its database. No disk
// is started from, installed or kept in service without this. All of these calls block.
#pragma once

#include <map>

#include "etcd/database_seal.h"
#include "etcd/known_values.h"
#include "etcd/wal.h"

namespace tierswap {

inline constexpr const char* kDatabaseFile = "snap/db";  // In the member's folder.

struct CheckedDisk {
  enum class State : uint8_t {
    whole,       // It may still be an old one.
    incomplete,  // etcd can start from it, but it has lost writes, or cannot show that it has not.
    damaged,
    unreadable,  // A system call has failed.
    empty,
  };

  bool is_usable() const { return state == State::whole || state == State::incomplete; }

  State state = State::whole;
  std::string problem;            // Unless it is whole.
  bool has_bad_database = false;  // So etcd may answer wrongly.
  LogSummary reached;             // As far as anything on it shows that its log has come.
  bool may_hide_entries = false;  // See LogSurvey.
  // It is incomplete only by a hole in its log, and nothing on it shows that the hole was synced.
  bool may_be_torn = false;

  // The rest is only for a usable disk.
  LogSummary log;
  DatabaseSeal seal;                          // A new one, for all that its database now holds.
  std::map<uint64_t, std::string> peer_urls;  // Of the members that it lists, by id.
  std::vector<ValueDigest> values;            // All that its database holds.
  // The last seal and the log account for every key. They do not after a snapshot from the leader,
  // or a compaction beyond that seal.
  bool is_accounted_for = false;
};

// It changes nothing. While etcd runs, `database` must be a copy from etcd, and a write to the log
// can pass for damage.
CheckedDisk check_disk(const std::filesystem::path& member, std::optional<ByteView> database = {});

// Durably marks a disk as incomplete. The mark goes when the disk is replaced.
Result<> mark_as_old(const std::filesystem::path& member);

// Gives a usable disk its new seal. One that was incomplete is whole afterwards.
Result<> accept_disk(const std::filesystem::path& member, const CheckedDisk& disk);

}  // namespace tierswap
