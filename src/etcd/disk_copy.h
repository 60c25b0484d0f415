// Copies a member's disk into a folder beside this member's own, and then exchanges the two in one
// step. Until then the member's own disk is untouched, so a crash or a failure costs only time.
//
// The files are copied in the order in which etcd depends on them: snapshots, the database, the
// log. A database may be ahead of its snapshot, and a log of its database, as after any crash. So
// the source need not stop. Only one thread may use a DiskCopy, and its calls block on the disk.
#pragma once

#include "etcd/disk_check.h"
#include "etcd/peer.h"
#include "registry/era.h"

namespace tierswap {

// The source's side, which its supervisor answers on the client port.
inline constexpr const char* kDiskPath = "/disk/";
inline constexpr const char* kLogSummaryPath = "/disk/summary";
inline constexpr const char* kRestorePath = "/disk/restore";
HttpAnswer serve_disk(const std::filesystem::path& member, const std::string& path);

// Asks a running member's supervisor about its log. Fails while that member is the leader.
// That member then has an era pending, so ask only if there is no quorum; see pending_era.h.
Task<Result<LogSummary>> fetch_log_summary(EtcdPeer& source);

// Has a running member turn nodes away until it has begun an era after a restore.
Task<Result<>> tell_of_restore(EtcdPeer& peer);

// What a running member's supervisor can say without reading the log or asking etcd.
struct DiskNotes {
  std::optional<EraCause> pending_era;
  DatabaseSeal seal;
};
Task<Result<DiskNotes>> fetch_notes(EtcdPeer& source, Duration timeout);

// A consistent copy of the database's file, from a running etcd.
Task<Result<Bytes>> fetch_database(EtcdPeer& source);

class DiskCopy {
 public:
  // Both delete what is left of a copy that was not installed, or of the disk that one replaced.
  explicit DiskCopy(const std::filesystem::path& data);
  ~DiskCopy() { discard(); }

  // With a quorum the database keeps changing, so only etcd can give a consistent copy of it.
  // Without one etcd may not answer clients, but then the file is at rest.
  enum class Database : uint8_t { from_etcd, from_file };

  // Fails unless the disk that has arrived is whole, and its log reaches `wanted`.
  Task<Result<>> fetch(EtcdPeer& source, Database database, LogEnd wanted);
  // The same for this member's own disk, which need only be usable. It links the files.
  Result<> link_own(LogEnd wanted) { return link(own_, wanted); }
  Result<> link(const std::filesystem::path& member, LogEnd wanted);

  const DatabaseSeal& seal() const { return checked_.seal; }  // Once one of those has succeeded.
  // Whether the source had one. fetch() has noted its cause here, unless that is a cold start.
  bool has_era_pending() const { return pending_era_.has_value(); }

  // Makes the copy this member's disk, durably. The arguments are those of adopt_log().
  Result<> install(uint64_t member_id, uint64_t min_term);

 private:
  void discard();
  Result<> prepare();
  Result<> check(LogEnd wanted);
  Task<Result<>> fetch_files(EtcdPeer& source, nlohmann::json listing, std::string folder);
  Task<Result<>> fetch_file(EtcdPeer& source, std::string name);

  std::filesystem::path own_;
  std::filesystem::path copy_;
  CheckedDisk checked_;
  std::optional<EraCause> pending_era_;
};

}  // namespace tierswap
