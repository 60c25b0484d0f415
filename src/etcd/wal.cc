#include "etcd/wal.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include <boost/crc.hpp>
#include <fstream>
#include <map>
#include <optional>
#include <random>

#include "base/limits.h"
#include "daemon/files.h"
#include "etcd/disk_files.h"
#include "etcd/etcd_log.pb.h"
#include "etcd/tuning.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;
using Record = pb::EtcdLogRecord;
using Fault = LogSurvey::Fault;

// Each record follows a word whose low 56 bits are its length, and is padded to a whole word. If it
// is padded, the word's top byte says by how much. etcd preallocates each file with zeros.
constexpr uint64_t kWord = sizeof(uint64_t);
constexpr unsigned kLengthBits = 56;
constexpr uint64_t kIsPadded = 0x80;
constexpr uint64_t kMaxRecordBytes = 4 * kMiB;
constexpr uint64_t kMaxHeadingBytes = 3 * kWord;  // From the start of that word to a record's data.
constexpr uint64_t kSector = 512;
constexpr size_t kOpeningRecords = 2;  // Each file begins with a checksum and its owner.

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

uint64_t word_for(uint64_t length) {
  const uint64_t padding = round_up(length, kWord) - length;
  return length | (padding > 0 ? (kIsPadded | padding) << kLengthBits : 0);
}

uint64_t length_in(uint64_t word) { return word & ((uint64_t{1} << kLengthBits) - 1); }

// The contents of one file of the log. Zeros follow them without end.
class WalContents {
 public:
  explicit WalContents(const FileContents& file)
      : bytes_(file.before_zeros), file_size_(file.size) {}

  uint64_t end() const { return bytes_.size(); }
  uint64_t next(uint64_t at) const { return at + kWord + round_up(length_in(word(at)), kWord); }

  // Whether the bytes there have the form of a record, whatever its checksum.
  bool parse(uint64_t at, Record& record) const {
    const uint64_t length = length_in(word(at));
    return length <= kMaxRecordBytes && (word(at) == length || word(at) == word_for(length)) &&
           record.ParseFromString(piece(at + kWord, length)) && record.type() != Record::UNKNOWN &&
           Record::GetReflection()->GetUnknownFields(record).empty();
  }

  // Why the record there is bad. A crash leaves whole sectors unwritten, and nothing else wrong.
  Fault fault_at(uint64_t at) const {
    uint64_t zeros = at;
    while (!is_zero_to_end_of_sector(zeros)) zeros = round_up(zeros + 1, kSector);
    Record record;
    if (zeros >= next(at) || (zeros >= at + kMaxHeadingBytes && !parse(at, record)))
      return is_cut_off(at) ? Fault::none : Fault::damage;
    return end() <= next(at) ? Fault::none : Fault::hole;
  }

 private:
  Bytes piece(uint64_t at, uint64_t size) const {
    Bytes piece(bytes_.substr(std::min(at, end()), size));
    piece.resize(size);
    return piece;
  }

  uint64_t word(uint64_t at) const {
    uint64_t word = 0;
    std::memcpy(&word, piece(at, kWord).data(), kWord);
    return word;
  }

  bool is_zero_to_end_of_sector(uint64_t at) const {
    return piece(at, kSector - at % kSector).find_first_not_of('\0') == Bytes::npos;
  }

  // The file itself ends in that record, as when its disk was full.
  bool is_cut_off(uint64_t at) const {
    Record record;
    return next(at) > file_size_ && (file_size_ < at + kMaxHeadingBytes || parse(at, record));
  }

  ByteView bytes_;
  uint64_t file_size_;
};

// Visits the good records in order, also those behind a bad one.
class LogReader {
 public:
  using Visitor = std::function<void(const std::string& file, Record&)>;

  Result<> read(const fs::path& member, const Visitor& visit) {
    bool has_log = false;
    for (const std::string& name : log_files(member)) {
      if (!name.ends_with(".wal")) continue;
      const Result<FileContents> file = read_contents(member / name);
      if (!file) return fail(file);
      if (fault_ == Fault::hole) fault_ = Fault::damage;  // etcd had synced that file.
      read_records(name, WalContents(*file), visit);
      has_log = true;
    }
    if (!has_log) return fail(Code::not_found, "there is no log");
    return {};
  }

  // These are as of the record that is being visited.
  Fault fault() const { return fault_; }
  const std::string& where() const { return where_; }
  bool is_in_fault() const { return is_in_fault_; }

  // The newest entry behind a hole, and whether the log ends with it, but for records of other
  // types. The first record behind a hole is not visited, since its checksum cannot be checked.
  LogEnd entry_behind_hole() const { return entry_behind_hole_; }
  bool ends_with_that_entry() const { return ends_with_that_entry_; }

 private:
  void read_records(const std::string& name, const WalContents& file, const Visitor& visit) {
    Record record;
    size_t records = 0;
    for (uint64_t at = 0; at < file.end();) {
      const bool is_parsed = file.parse(at, record);
      if (is_parsed && fault_ == Fault::hole) look_behind_hole(file, at, record);
      if (is_parsed && follows(record) && fits_its_type(record, records)) {
        checksum_ = record.checksum();
        is_in_fault_ = false;
        ++records;
        visit(name, record);
        at = file.next(at);
        continue;
      }
      if (!is_in_fault_) {
        const Fault fault = file.fault_at(at);
        if (fault == Fault::none) break;  // If a file follows, its checksum will not.
        note(fault, name, at);
      }
      // The lengths cannot be trusted now, so it looks for two records whose checksums agree.
      if (is_parsed) checksum_ = record.checksum();
      at += kWord;
    }
    if (records < kOpeningRecords) note(Fault::damage, name, 0);
  }

  void look_behind_hole(const WalContents& file, uint64_t at, const Record& record) {
    if (record.type() == Record::ENTRY) {
      const auto entry = data_of<pb::EtcdLogEntry>(record);
      if (entry.index() == 0) return;
      entry_behind_hole_ = std::max(entry_behind_hole_, {entry.term(), entry.index()});
    } else if (at != after_that_entry_) {
      return;
    }
    after_that_entry_ = file.next(at);
    ends_with_that_entry_ = after_that_entry_ >= file.end();
  }

  bool follows(const Record& record) const {
    return record.checksum() ==
           extend_checksum(checksum_.value_or(record.checksum()), record.data());
  }

  // The checksum does not cover the type. `number` counts from the start of the record's file.
  bool fits_its_type(const Record& record, size_t number) {
    switch (record.type()) {
      case Record::CHECKSUM:
        return number == 0;
      case Record::OWNER:
        return number == 1;
      case Record::ENTRY: {
        const auto entry = data_of<pb::EtcdLogEntry>(record);
        return entry.type() <= pb::EtcdLogEntry::MEMBERSHIP && entry.term() > 0 &&
               entry.index() > 0;
      }
      case Record::STATE: {
        const uint64_t term = data_of<pb::EtcdLogState>(record).term();
        if (number == 1 || term < term_) return false;
        term_ = term;
        return true;
      }
      case Record::SNAPSHOT:
        return number >= kOpeningRecords;
      default:
        return false;
    }
  }

  void note(Fault fault, const std::string& name, uint64_t at) {
    if (fault_ == Fault::none) where_ = fmt::format("byte {} of {}", at, name);
    fault_ = std::max(fault_, fault);
    is_in_fault_ = true;
  }

  std::optional<uint32_t> checksum_;
  uint64_t term_ = 0;
  Fault fault_ = Fault::none;
  std::string where_;
  bool is_in_fault_ = false;  // No good record has followed the last bad one.
  LogEnd entry_behind_hole_;
  uint64_t after_that_entry_ = 0;
  bool ends_with_that_entry_ = false;
};

// Works out from a log's records what etcd would have in its Raft log.
class LogReplay {
 public:
  void take(const Record& record) {
    if (record.type() == Record::STATE) {
      state_ = data_of<pb::EtcdLogState>(record);
    } else if (record.type() == Record::ENTRY) {
      const auto entry = data_of<pb::EtcdLogEntry>(record);
      if (entry.index() > end_.index + 1) last_missing_ = entry.index() - 1;
      end_at({entry.term(), entry.index()});
    } else if (record.type() == Record::SNAPSHOT) {
      const auto taken = data_of<pb::EtcdLogSnapshot>(record);
      snapshot_ = {taken.term(), taken.index()};
    }
    // A snapshot from the leader replaces the entries. etcd ignores it until it is marked
    // committed.
    if (snapshot_.index <= state_.commit() && (snapshot_.index > end_.index || snapshot_ > end_)) {
      end_at(snapshot_);
      last_missing_ = snapshot_.index;
    }
  }

  LogSummary summary() const {
    LogSummary log{.end = end_, .current_term = std::max(state_.term(), end_.term)};
    const uint64_t commit = std::min(state_.commit(), end_.index);
    if (const auto later = terms_.upper_bound(commit); later != terms_.begin())
      log.committed = {std::prev(later)->second, commit};
    return log;
  }

  uint64_t last_missing() const { return last_missing_; }

 private:
  void end_at(LogEnd end) {
    end_ = end;
    terms_.erase(terms_.lower_bound(end.index), terms_.end());
    if (terms_.empty() || terms_.rbegin()->second != end.term) terms_[end.index] = end.term;
  }

  LogEnd end_;
  LogEnd snapshot_;
  pb::EtcdLogState state_;
  uint64_t last_missing_ = 0;
  std::map<uint64_t, uint64_t> terms_;  // By the index of their first entry.
};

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
    const uint64_t word = word_for(bytes.size());
    contents_.append(reinterpret_cast<const char*>(&word), kWord).append(bytes);
    contents_.resize(round_up(contents_.size(), kWord));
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

Result<LogSurvey> survey_log(const fs::path& member, const EntryVisitor& visit) {
  LogReader reader;
  LogReplay replay;
  std::optional<LogReplay> before_fault;
  const Result<> read = reader.read(member, [&](const std::string& /*file*/, const Record& record) {
    if (reader.fault() != Fault::none && !before_fault) before_fault = replay;
    replay.take(record);
    if (!visit || before_fault || record.type() != Record::ENTRY) return;
    const auto entry = data_of<pb::EtcdLogEntry>(record);
    visit(entry.index(), entry.type() == pb::EtcdLogEntry::NORMAL ? ByteView(entry.data()) : "");
  });
  if (!read) return fail(read);
  const LogReplay& usable = before_fault ? *before_fault : replay;
  LogSurvey survey{.log = usable.summary(),
                   .fault = reader.fault(),
                   .where = reader.where(),
                   .reached = replay.summary(),
                   .last_missing = usable.last_missing()};
  // Unless a later entry shows otherwise, the bad record may have been the last one.
  LogEnd& end = survey.reached.end;
  if (survey.fault == Fault::hole) {
    end = std::max(end, reader.entry_behind_hole());
    survey.may_hide_entries = !reader.ends_with_that_entry();
    if (survey.may_hide_entries)
      end = {std::max(end.term, survey.reached.current_term), end.index + 1};
  } else if (reader.is_in_fault() || (before_fault && end == survey.log.end)) {
    ++end.index;
  }
  return survey;
}

Result<LogSummary> summarize_log(const fs::path& member) {
  const Result<LogSurvey> survey = survey_log(member);
  if (!survey) return fail(survey);
  if (survey->fault != Fault::none)
    return fail(Code::corrupt, "the log is damaged at " + survey->where);
  const std::set<std::string> snapshots = files_in(member, "snap", ".snap");
  if (survey->last_missing > (snapshots.empty() ? 0 : index_in(*snapshots.rbegin())))
    return fail(Code::corrupt, "the log lacks entries that no snapshot covers");
  return survey->log;
}

uint64_t newest_good_snapshot(const fs::path& member) {
  uint64_t newest = 0;
  for (const std::string& name : files_in(member, "snap", ".snap")) {
    pb::EtcdSnapshotFile file;
    if (file.ParseFromString(read_whole(member / name).value_or("")) && !file.data().empty() &&
        file.checksum() == extend_checksum(0, file.data())) {
      newest = index_in(name);
    }
  }
  return newest;
}

// The oldest go first, since etcd requires that the numbers of the rest have no gap.
void drop_unneeded_log_files(const fs::path& member) {
  const std::set<std::string> needed = log_files(member);
  const auto first = needed.lower_bound("wal/");
  for (const std::string& name : files_in(member, "wal", ".wal")) {
    if (first == needed.end() || name >= *first || ::unlink((member / name).c_str()) != 0) return;
  }
}

Result<> adopt_log(const fs::path& member, uint64_t member_id, uint64_t min_term,
                   uint64_t min_commit) {
  std::random_device random;
  const uint64_t nonce = std::uniform_int_distribution<uint64_t>(1)(random);
  LogWriter writer(member);
  pb::EtcdLogState state;
  LogReader reader;
  const Result<> read = reader.read(member, [&](const std::string& file, Record& record) {
    if (reader.fault() != Fault::none) return;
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
  if (reader.fault() == Fault::damage)
    return fail(Code::corrupt, "the log is damaged at " + reader.where());
  if (state.term() < min_term || state.commit() < min_commit) {
    if (state.term() < min_term) state.clear_vote();
    state.set_term(std::max(state.term(), min_term));
    state.set_commit(std::max(state.commit(), min_commit));
    Record record;
    record.set_type(Record::STATE);
    record.set_data(state.SerializeAsString());
    writer.append(record);
  }
  return writer.flush();
}

WalFile::WalFile(const fs::path& path) : file_(::open(path.c_str(), O_RDONLY | O_CLOEXEC)) {}

// mlock() reports a failure for pages beyond the file's end, but has locked those before them.
void WalFile::pin(uint64_t offset) {
  constexpr size_t kBytes = tuning::kEtcdPinnedLogBytes;
  void* pages = ::mmap(nullptr, kBytes, PROT_READ, MAP_SHARED, file_.get(),
                       static_cast<off_t>(offset - offset % kPageSize));
  if (pages == MAP_FAILED) return;
  ::mlock(pages, kBytes);
  pinned_.reset(pages, [](void* former) { ::munmap(former, kBytes); });
}

uint64_t WalFile::length(uint64_t offset) const {
  uint64_t word = 0;
  has_failed_ |= ::pread(file_.get(), &word, kWord, static_cast<off_t>(offset)) < 0;
  return length_in(word);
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
