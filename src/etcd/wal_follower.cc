#include "etcd/wal_follower.h"

#include "etcd/etcd_log.pb.h"
#include "format/checksum.h"

namespace tierswap {

std::optional<CommitCounter> WalFollower::counter() {
  open_newest_file();
  if (!file_) return {};
  skip_to_last_record();
  const uint32_t member = static_cast<uint32_t>(checksum(identity_)) | 1;
  return CommitCounter{member, file_number_ << 32 | last_record_};
}

// This follower stays with its file if it cannot open a newer one, and a new follower then finds
// nothing. The last record has etcd's running checksum of all before it.
std::optional<CommitCounter> WalFollower::final_marker() {
  WalFollower fresh(member_);
  std::optional<CommitCounter> end = fresh.counter();
  if (!end || end != counter() || fresh.file_.has_failed()) return {};
  end->machine = kFinalMarker;
  end->disk_nonce = checksum(file_.record(last_record_)) | 1;
  return end;
}

bool WalFollower::is_confirmed_by(CommitCounter marker) {
  const std::optional<CommitCounter> end = final_marker();
  return is_final(marker) && end == marker && marker.disk_nonce == end->disk_nonce;
}

LogOwner WalFollower::owner() const {
  pb::EtcdLogOwner owner;
  return owner.ParseFromString(identity_) ? LogOwner{owner.member_id(), owner.cluster_id()}
                                          : LogOwner{};
}

// It never moves to an older file or to another log, even if the folder is replaced with an older
// copy.
void WalFollower::open_newest_file() {
  std::set<std::string> names = log_files(member_);
  names.insert(file_name_);
  const std::filesystem::path newest = *names.rbegin();
  if (newest == file_name_ || newest.extension() != ".wal") return;
  WalFile file(member_ / newest);
  pb::EtcdLogRecord owner;
  owner.ParseFromString(file.record(file.next(0)));
  if (!file || (file_ && owner.data() != identity_)) return;
  file_ = std::move(file);
  file_name_ = newest;
  file_number_ = std::strtoull(newest.filename().c_str(), nullptr, 16);
  last_record_ = 0;
  identity_ = owner.data();
}

// It stops at the start of the last record, not its end, because etcd may yet rewrite a torn one.
void WalFollower::skip_to_last_record() {
  const uint64_t before = last_record_;
  for (uint64_t next = file_.next(last_record_); file_.has_record(next); next = file_.next(next))
    last_record_ = next;
  if (last_record_ != before) file_.sync();
}

}  // namespace tierswap
