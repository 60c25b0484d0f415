#include "etcd/wal.h"

#include <fcntl.h>

#include <boost/crc.hpp>
#include <fstream>
#include <functional>
#include <optional>
#include <random>

#include "daemon/files.h"
#include "etcd/etcd_log.pb.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;
using Record = pb::EtcdLogRecord;

// Each record follows a word whose low 56 bits are its length, and is padded to a whole word. If it
// is padded, the word's top byte says by how much. etcd preallocates each file with zeros.
constexpr uint64_t kWord = sizeof(uint64_t);
constexpr unsigned kLengthBits = 56;
constexpr uint64_t kIsPadded = 0x80;
constexpr uint64_t kMaxRecordBytes = 4 * kMiB;

uint32_t extend_checksum(uint32_t so_far, ByteView data) {
  boost::crc_optimal<32, 0x1EDC6F41, ~0U, ~0U, true, true> crc32c(__builtin_bitreverse32(~so_far));
  crc32c.process_bytes(data.data(), data.size());
  return crc32c.checksum();
}

template <class Message>
Message data_of(const Record& record) {
  Message message;
  message.ParseFromString(record.data());
  return message;
}

// A snapshot's name ends with its index, and a log file's with the index of its first entry.
uint64_t index_in(const std::string& name) {
  return std::strtoull(name.substr(name.find('-') + 1).c_str(), nullptr, 16);
}

std::set<std::string> files_in(const fs::path& member, const std::string& folder,
                               std::string_view suffix) {
  std::set<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(member / folder, error), end; entry != end;
       entry.increment(error)) {
    const std::string name = folder / entry->path().filename();
    if (name.ends_with(suffix)) names.insert(name);
  }
  return names;
}

// Visits the records in order. A torn or damaged record ends its file, and unless that is the last
// file, the next one then fails to follow it.
Result<> read_log(const fs::path& member,
                  const std::function<void(const std::string& file, Record&)>& visit) {
  std::optional<uint32_t> checksum;
  for (const std::string& name : log_files(member)) {
    if (!name.ends_with(".wal")) continue;
    const WalFile file(member / name);
    Record record;
    if (!record.ParseFromString(file.record(0)) || record.type() != Record::CHECKSUM ||
        record.checksum() != checksum.value_or(record.checksum())) {
      return fail(Code::corrupt, "the log is damaged at the start of " + name + ", or before it");
    }
    checksum = record.checksum();
    for (uint64_t at = 0; file.has_record(at); at = file.next(at)) {
      if (!record.ParseFromString(file.record(at)) || record.type() == Record::UNKNOWN ||
          record.checksum() != extend_checksum(*checksum, record.data())) {
        break;
      }
      checksum = record.checksum();
      visit(name, record);
    }
  }
  if (!checksum) return fail(Code::not_found, "there is no log");
  return {};
}

// Replaces each file once it has all of that file's records.
class LogWriter {
 public:
  explicit LogWriter(fs::path member) : member_(std::move(member)) {}

  void append(const std::string& file, Record& record) {
    if (file != file_) std::ignore = flush();
    file_ = file;
    checksum_ = extend_checksum(checksum_, record.data());
    record.set_checksum(checksum_);
    const std::string bytes = record.SerializeAsString();
    const uint64_t padding = round_up(bytes.size(), kWord) - bytes.size();
    const uint64_t word = bytes.size() | (padding > 0 ? (kIsPadded | padding) << kLengthBits : 0);
    contents_.append(reinterpret_cast<const char*>(&word), kWord).append(bytes).append(padding, 0);
  }

  void append(Record& record) { append(file_, record); }

  // Returns the first failure of any write.
  Result<> flush() {
    if (written_ && !contents_.empty()) written_ = write_file(member_ / file_, contents_);
    contents_.clear();
    return written_;
  }

 private:
  fs::path member_;
  std::string file_;
  Bytes contents_;
  uint32_t checksum_ = 0;
  Result<> written_;
};

}  // namespace

// etcd replays the log from the file in which its snapshot's entry lies, and it may fall back on
// any snapshot that it has. A `.snap.db` is a database that it has received but not yet installed.
std::set<std::string> log_files(const fs::path& member) {
  std::set<std::string> names = files_in(member, "snap", ".snap");
  const uint64_t oldest_snapshot = names.empty() ? 0 : index_in(*names.begin());
  std::set<std::string> log;
  for (const std::string& name : files_in(member, "wal", ".wal")) {
    if (index_in(name) <= oldest_snapshot) log.clear();
    log.insert(name);
  }
  names.merge(log);
  names.merge(files_in(member, "snap", ".snap.db"));
  return names;
}

// The members are listed, in JSON, near the start of each snapshot and of the first log.
bool is_of_older_release(const fs::path& member) {
  constexpr std::string_view kField = "peerURLs";
  constexpr size_t kUpToScheme = 20;
  bool is_direct = false;
  for (const std::string& name : log_files(member)) {
    Bytes head(kMiB, 0);
    std::ifstream(member / name, std::ios::binary).read(head.data(), std::ssize(head));
    for (size_t at = head.find(kField); at != Bytes::npos; at = head.find(kField, at + 1)) {
      const ByteView value = ByteView(head).substr(at, kField.size() + kUpToScheme);
      if (value.contains("unix://")) return false;
      is_direct |= value.contains("https://");
    }
  }
  return is_direct;
}

Result<LogSummary> summarize_log(const fs::path& member) {
  LogSummary log;
  uint64_t last_gap = 0;  // The log lacks this entry, so a snapshot must cover it.
  uint64_t commit = 0;
  LogEnd snapshot;
  const Result<> read = read_log(member, [&](const std::string& /*file*/, const Record& record) {
    if (record.type() == Record::STATE) {
      const auto state = data_of<pb::EtcdLogState>(record);
      log.current_term = state.term();
      commit = state.commit();
    } else if (record.type() == Record::ENTRY) {
      const auto entry = data_of<pb::EtcdLogEntry>(record);
      if (entry.index() > log.end.index + 1) last_gap = entry.index() - 1;
      log.end = {entry.term(), entry.index()};
    } else if (record.type() == Record::SNAPSHOT) {
      const auto taken = data_of<pb::EtcdLogSnapshot>(record);
      snapshot = {taken.term(), taken.index()};
    }
    // A snapshot from the leader replaces the entries. etcd ignores it until it is marked
    // committed.
    if (snapshot.index <= commit && (snapshot.index > log.end.index || snapshot > log.end)) {
      log.end = snapshot;
      last_gap = snapshot.index;
    }
  });
  if (!read) return fail(read);
  const std::set<std::string> snapshots = files_in(member, "snap", ".snap");
  if (last_gap > (snapshots.empty() ? 0 : index_in(*snapshots.rbegin())))
    return fail(Code::corrupt, "the log lacks entries that no snapshot covers");
  log.current_term = std::max(log.current_term, log.end.term);
  return log;
}

Result<> adopt_log(const fs::path& member, uint64_t member_id, uint64_t min_term) {
  std::random_device random;
  const uint64_t nonce = std::uniform_int_distribution<uint64_t>(1)(random);
  LogWriter writer(member);
  pb::EtcdLogState state;
  const Result<> read = read_log(member, [&](const std::string& file, Record& record) {
    if (record.type() == Record::STATE) state = data_of<pb::EtcdLogState>(record);
    if (record.type() == Record::OWNER) {
      auto owner = data_of<pb::EtcdLogOwner>(record);
      owner.set_member_id(member_id);
      owner.set_nonce(nonce);
      record.set_data(owner.SerializeAsString());
    }
    writer.append(file, record);
  });
  if (!read) return read;
  if (state.term() < min_term) {
    state.set_term(min_term);
    state.clear_vote();
    Record record;
    record.set_type(Record::STATE);
    record.set_data(state.SerializeAsString());
    writer.append(record);
  }
  return writer.flush();
}

WalFile::WalFile(const fs::path& path) : file_(::open(path.c_str(), O_RDONLY | O_CLOEXEC)) {}

uint64_t WalFile::length(uint64_t offset) const {
  uint64_t word = 0;
  has_failed_ |= ::pread(file_.get(), &word, kWord, static_cast<off_t>(offset)) < 0;
  return word & ((uint64_t{1} << kLengthBits) - 1);
}

uint64_t WalFile::next(uint64_t offset) const {
  return offset + kWord + round_up(length(offset), kWord);
}

std::string WalFile::record(uint64_t offset) const {
  Bytes bytes(std::min(length(offset), kMaxRecordBytes), 0);
  std::ignore =
      ::pread(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset + kWord));
  return bytes;
}

}  // namespace tierswap
