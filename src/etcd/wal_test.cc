#include "etcd/wal.h"

#include <gtest/gtest.h>

#include <boost/crc.hpp>
#include <fstream>

#include "daemon/files.h"
#include "etcd/etcd_log.pb.h"
#include "etcd/wal_follower.h"
#include "io/linux/scratch_folder.h"

namespace tierswap {
namespace {

using Record = pb::EtcdLogRecord;

// Writes a log as etcd does. tests/etcd/etcd_campaign_test.py has etcd itself read what is
// rewritten.
struct Wal : testing::Test {
  Wal() { start_file("0-0.wal"); }

  void start_file(const std::string& name) {
    file = member / "wal" / name;
    EXPECT_TRUE(write_file(file, ""));
    append(Record::CHECKSUM, "");
    pb::EtcdLogOwner owner;
    owner.set_member_id(1);
    append(Record::OWNER, owner.SerializeAsString());
  }

  void append(Record::Type type, const std::string& data) {
    crc.process_bytes(data.data(), data.size());
    Record record;
    record.set_type(type);
    record.set_checksum(crc.checksum());
    record.set_data(data);
    std::string bytes = record.SerializeAsString();
    const uint64_t length = bytes.size();
    bytes.resize(round_up(length, sizeof length));
    std::ofstream(file, std::ios::app).write(reinterpret_cast<const char*>(&length), sizeof length)
        << bytes;
  }

  template <class Message>
  void append(Record::Type type, LogEnd at) {
    Message message;
    message.set_term(at.term);
    message.set_index(at.index);
    append(type, message.SerializeAsString());
  }

  void entry(LogEnd at) { append<pb::EtcdLogEntry>(Record::ENTRY, at); }
  void snapshot(LogEnd at) { append<pb::EtcdLogSnapshot>(Record::SNAPSHOT, at); }

  void state(uint64_t term, uint64_t commit) {
    pb::EtcdLogState message;
    message.set_term(term);
    message.set_commit(commit);
    append(Record::STATE, message.SerializeAsString());
  }

  void tear_last_record() { resize_file(file, file_size(file) - sizeof(uint64_t)); }
  LogEnd end() { return summarize_log(member).value().end; }

  ScratchFolder folder;
  std::filesystem::path member = folder / "member";
  std::filesystem::path file;
  boost::crc_optimal<32, 0x1EDC6F41, ~0U, ~0U, true, true> crc;
};

TEST_F(Wal, EndsAtTheEntryWrittenLast) {
  for (const LogEnd at : {LogEnd{1, 1}, {1, 2}, {1, 3}, {2, 2}}) entry(at);
  start_file("1-3.wal");
  EXPECT_EQ(end(), (LogEnd{2, 2}));
}

TEST_F(Wal, ATornRecordEndsTheLogOnlyInItsLastFile) {
  entry({1, 1});
  entry({1, 2});
  tear_last_record();
  EXPECT_EQ(end(), (LogEnd{1, 1}));
  start_file("1-3.wal");
  EXPECT_TRUE(failed_with(summarize_log(member), Code::corrupt));
}

TEST_F(Wal, ASnapshotCountsOnceItIsCommittedAndNeedsItsFile) {
  entry({1, 1});
  snapshot({2, 9});
  EXPECT_EQ(end(), (LogEnd{1, 1}));
  state(2, 9);
  EXPECT_TRUE(failed_with(summarize_log(member), Code::corrupt));
  ASSERT_TRUE(write_file(member / "snap/2-9.snap", ""));
  EXPECT_EQ(end(), (LogEnd{2, 9}));
}

TEST_F(Wal, FilesBeforeTheOldestSnapshotAreNotNeeded) {
  start_file("1-5.wal");
  start_file("2-9.wal");
  ASSERT_TRUE(write_file(member / "snap/1-7.snap", ""));
  EXPECT_EQ(log_files(member),
            (std::set<std::string>{"snap/1-7.snap", "wal/1-5.wal", "wal/2-9.wal"}));
}

TEST_F(Wal, AnAdoptedLogKeepsItsEntriesAndGetsANewOwnerTermAndIncarnation) {
  entry({1, 1});
  state(3, 1);
  start_file("1-2.wal");
  entry({3, 2});
  std::set<uint32_t> incarnations;
  for (const auto& [min_term, term] : {std::pair{0U, 3U}, {7, 7}}) {
    ASSERT_TRUE(adopt_log(member, 42, min_term));
    EXPECT_EQ(end(), (LogEnd{3, 2}));
    EXPECT_EQ(summarize_log(member)->current_term, term);
    WalFollower follower(member);
    EXPECT_TRUE(incarnations.insert(follower.counter().value().incarnation).second);
    EXPECT_EQ(follower.owner().member, 42U);
  }
}

TEST_F(Wal, AFinalMarkerConfirmsNoOtherLogOfTheSameOwnerAndLength) {
  entry({1, 1});
  entry({2, 2});
  const CommitCounter marker = WalFollower(member).final_marker().value();
  EXPECT_TRUE(WalFollower(member).is_confirmed_by(marker));

  crc.reset();
  start_file("0-0.wal");
  entry({2, 1});
  entry({2, 2});
  ASSERT_EQ(WalFollower(member).counter(), marker);
  EXPECT_FALSE(WalFollower(member).is_confirmed_by(marker));
}

TEST_F(Wal, AMarkerOfTheFirstReleaseConfirmsNoLog) {
  entry({1, 1});
  CommitCounter marker = WalFollower(member).counter().value();
  EXPECT_FALSE(WalFollower(member).is_confirmed_by(marker));
  marker.machine = MachineId{1};
  EXPECT_FALSE(WalFollower(member).is_confirmed_by(marker));
  entry({1, 2});
  EXPECT_FALSE(WalFollower(member).is_confirmed_by(marker));
}

TEST_F(Wal, NoMarkerIsFinalIfTheNewestFileCannotBeOpenedOrRead) {
  entry({1, 1});
  WalFollower follower(member);
  const CommitCounter before = follower.counter().value();
  const std::filesystem::path newest = member / "wal/1-2.wal";
  std::filesystem::create_symlink("nowhere", newest);
  EXPECT_EQ(follower.counter(), before);
  EXPECT_FALSE(follower.final_marker());

  remove(newest);
  create_directory(newest);
  EXPECT_FALSE(follower.final_marker());
  EXPECT_FALSE(WalFollower(member).final_marker());

  remove(newest);
  start_file("1-2.wal");
  EXPECT_GT(follower.final_marker(), before);
}

}  // namespace
}  // namespace tierswap
