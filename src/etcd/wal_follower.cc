#include "etcd/wal_follower.h"

#include <fcntl.h>

#include <ranges>

#include "base/units.h"
#include "etcd/etcd_log.pb.h"
#include "format/checksum.h"

namespace tierswap {
namespace {

// Each record follows a word whose low 56 bits are its length, and is padded to a whole word. etcd
// preallocates each file with zeros. Its second record names the member.
constexpr uint64_t kWord = sizeof(uint64_t);
constexpr uint64_t kLengthMask = (uint64_t{1} << 56) - 1;
constexpr uint64_t kMaxRecordBytes = 4 * kMiB;

uint64_t length_at(const Fd& file, uint64_t offset) {
  uint64_t word = 0;
  std::ignore = ::pread(file.get(), &word, kWord, static_cast<off_t>(offset));
  return word & kLengthMask;
}

uint64_t record_after(const Fd& file, uint64_t offset) {
  return offset + kWord + round_up(length_at(file, offset), kWord);
}

pb::EtcdLogRecord record_at(const Fd& file, uint64_t offset) {
  Bytes bytes(std::min(length_at(file, offset), kMaxRecordBytes), 0);
  std::ignore = ::pread(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset + kWord));
  pb::EtcdLogRecord record;
  record.ParseFromString(bytes);
  return record;
}

// A torn record either fails to parse, or is an entry that this member never acknowledged. Both are
// harmless.
template <class Message>
LogEnd position_in(const pb::EtcdLogRecord& record) {
  Message message;
  return message.ParseFromString(record.data()) ? LogEnd{message.term(), message.index()}
                                                : LogEnd{};
}

}  // namespace

std::optional<CommitCounter> WalFollower::counter() {
  open_newest_file();
  if (!file_) return {};
  skip_to_last_record();
  const uint32_t member = static_cast<uint32_t>(checksum(identity_)) | 1;
  return CommitCounter{member, file_number_ << 32 | last_record_};
}

uint64_t WalFollower::member_id() const {
  pb::EtcdLogOwner owner;
  return owner.ParseFromString(identity_) ? owner.member_id() : 0;
}

// A new file may have no entry yet, and a snapshot may be of an earlier entry than the last.
LogEnd WalFollower::end() const {
  LogEnd entry;
  LogEnd snapshot;
  for (const std::string& name : file_names() | std::views::reverse) {
    const Fd file(::open((folder_ / name).c_str(), O_RDONLY | O_CLOEXEC));
    for (uint64_t at = 0; length_at(file, at) > 0; at = record_after(file, at)) {
      const pb::EtcdLogRecord record = record_at(file, at);
      if (record.type() == pb::EtcdLogRecord::SNAPSHOT) {
        snapshot = std::max(snapshot, position_in<pb::EtcdLogSnapshot>(record));
      } else if (record.type() == pb::EtcdLogRecord::ENTRY) {
        if (const LogEnd next = position_in<pb::EtcdLogEntry>(record); next.index > 0) entry = next;
      }
    }
    if (entry.index > 0) break;
  }
  return std::max(entry, snapshot);
}

std::set<std::string> WalFollower::file_names() const {
  std::set<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder_, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().extension() == ".wal") names.insert(entry->path().filename());
  }
  return names;
}

// It never moves to an older file, even if the folder is replaced with an older copy.
void WalFollower::open_newest_file() {
  std::set<std::string> names = file_names();
  names.insert(file_name_);
  const std::string& newest = *names.rbegin();
  if (newest == file_name_) return;
  Fd file(::open((folder_ / newest).c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return;
  file_ = std::move(file);
  file_name_ = newest;
  file_number_ = std::strtoull(newest.c_str(), nullptr, 16);
  last_record_ = 0;
  identity_ = record_at(file_, record_after(file_, 0)).data();
}

// It stops at the start of the last record, not its end, because etcd may yet rewrite a torn one.
void WalFollower::skip_to_last_record() {
  const uint64_t before = last_record_;
  for (uint64_t next = record_after(file_, last_record_); length_at(file_, next) > 0;
       next = record_after(file_, next)) {
    last_record_ = next;
  }
  if (last_record_ != before) ::fdatasync(file_.get());
}

}  // namespace tierswap
