#include "etcd/disk_check.h"

#include <gtest/gtest.h>

#include <fstream>

#include "etcd/disk_files.h"
#include "io/linux/scratch_folder.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;
using State = CheckedDisk::State;

// The disk is one that etcd itself has written.
struct EtcdDisk : testing::Test {
  // `commands` are lines for the shell, in which `ctl` is etcdctl.
  void run_etcd(const std::string& commands) {
    const std::string script = "set -e; cd " + member.parent_path().string() + R"(
        export NO_PROXY='*'; rm -f client:0 peer:0
        etcd --data-dir=. --listen-peer-urls=unix://peer:0 --listen-client-urls=unix://client:0 \
             --advertise-client-urls=unix://client:0 2>/dev/null &
        trap "kill $!; wait" EXIT
        ctl() { etcdctl --endpoints=unix://client:0 --command-timeout=60s "$@"; }
        swap() { printf 'value("%s") = "%s"\n\n%s\n\n\n' "$@" | ctl txn; }
        exec >/dev/null
        )" + commands;
    ASSERT_EQ(std::system(script.c_str()), 0);
    fs::resize_file(log, round_up(read_contents(log)->before_zeros.size(), kKiB) + 4 * kKiB);
  }

  void write_around_a_seal() {
    run_etcd(
        R"sh(ctl put era 1; ctl put vms/0 a; ctl put vms/1 b; ctl put era 2; ctl put filler "$(seq 900)")sh");
    ASSERT_TRUE(accept_disk(member, check_disk(member)));
    run_etcd("swap era 2 'put era 3'; swap vms/1 b 'del vms/1'; swap era 3 'put era 4'");
  }

  // One bit of each byte is wrong in turn.
  static void spoil_each_byte(const fs::path& file, const std::function<void()>& check) {
    const Bytes good = read_contents(file)->before_zeros;
    std::fstream stream(file, std::ios::in | std::ios::out | std::ios::binary);
    for (std::streamoff at = 0; at < std::ssize(good) && !HasFailure(); ++at) {
      SCOPED_TRACE(at);
      stream.seekp(at).put(static_cast<char>(good[at] ^ (1 << (at + at / 8) % 8))).flush();
      check();
      stream.seekp(at).put(good[at]).flush();
    }
  }

  void write_zeros(std::streamoff at, size_t size) const {
    std::fstream(log, std::ios::in | std::ios::out | std::ios::binary).seekp(at) << Bytes(size, 0);
  }

  ScratchFolder folder;
  fs::path member = folder / "member";
  fs::path log = member / "wal/0000000000000000-0000000000000000.wal";
};

TEST_F(EtcdDisk, NoRequestMakesItLookDamaged) {
  write_around_a_seal();
  for (
      const char* commands : {
          "ctl put a 1; ctl put a 1; swap a 2 'put a 3'; ctl put --ignore-value a </dev/null",
          "ctl put b 1; ctl del --prefix vms/; ctl del --from-key b; ctl del none",
          R"(id=$(ctl lease grant 999 | cut -d' ' -f2); ctl put --lease=$id c 1; ctl lease revoke $id)",
          "ctl put d 1; ctl del d; ctl compact --physical 19; ctl defrag",
      }) {
    run_etcd(commands);
    const CheckedDisk disk = check_disk(member);
    ASSERT_EQ(disk.state, State::whole) << commands << ": " << disk.problem;
  }
  fs::remove(member / kSealFile);
  EXPECT_EQ(check_disk(member).problem, "");
}

TEST_F(EtcdDisk, NoBadBitInTheDatabaseChangesItsKeysUnnoticed) {
  write_around_a_seal();
  const std::string good = check_disk(member).seal.to_text();
  const Bytes whole = *read_whole(member / kDatabaseFile);
  // With a bad meta page it is the database of one commit ago, to which etcd applies the log.
  std::set<std::string> right{good};
  for (const size_t meta : {0, 1}) {
    const Bytes earlier = Bytes(whole).replace(meta * ::getpagesize(), kKiB, kKiB, 0);
    right.insert(check_disk(member, earlier).seal.to_text());
  }
  size_t noticed = 0;
  spoil_each_byte(member / kDatabaseFile, [&] {
    const CheckedDisk disk = check_disk(member);
    noticed += disk.state == State::damaged;
    EXPECT_TRUE(disk.state == State::damaged || right.contains(disk.seal.to_text()))
        << good << disk.seal.to_text();
  });
  EXPECT_GT(noticed, kKiB);
}

TEST_F(EtcdDisk, NoBadBitInTheLogEndsItUnnoticed) {
  write_around_a_seal();
  const CheckedDisk good = check_disk(member);
  ASSERT_EQ(good.state, State::whole);
  spoil_each_byte(log, [&] {
    const CheckedDisk disk = check_disk(member);
    EXPECT_TRUE(disk.state == State::damaged || disk.log == good.log);
    EXPECT_GE(disk.reached.end, good.log.end);
  });
}

TEST_F(EtcdDisk, ATornEndIsNoLossButAHoleOrALogBehindItsDatabaseIs) {
  constexpr size_t kSector = 512;
  write_around_a_seal();
  const auto end = std::ssize(read_contents(log)->before_zeros);
  run_etcd(R"sh(ctl del "$(seq 900)"; ctl del none)sh");
  const auto in_that_entry = static_cast<std::streamoff>(round_up(end + kKiB, kSector));
  write_zeros(in_that_entry, kSector);
  EXPECT_EQ(check_disk(member).state, State::incomplete);
  write_zeros(in_that_entry, 8 * kKiB);
  EXPECT_EQ(check_disk(member).state, State::whole);
  write_zeros(2 * kKiB, 16 * kKiB);
  EXPECT_EQ(check_disk(member).state, State::damaged);
}

TEST_F(EtcdDisk, WhatCannotBeReadIsNotTakenForAbsent) {
  write_around_a_seal();
  spoil_each_byte(member / kSealFile,
                  [&] { EXPECT_EQ(check_disk(member).state, State::incomplete); });
  fs::remove(log);
  EXPECT_EQ(check_disk(member).state, State::damaged);
  fs::create_directory(log);
  EXPECT_EQ(check_disk(member).state, State::unreadable);
  fs::remove_all(member);
  EXPECT_EQ(check_disk(member).state, State::empty);
}

}  // namespace
}  // namespace tierswap
