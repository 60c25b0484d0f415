#include "etcd/scrub.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "etcd/disk_check.h"
#include "etcd/disk_copy.h"
#include "etcd/page_cache.h"
#include "etcd/second_opinion.h"
#include "etcd/tuning.h"

namespace tierswap {
namespace {

using State = CheckedDisk::State;

class DiskScrub {
 public:
  DiskScrub(const EtcdMemberConfig& config, ScrubNotes& notes, EtcdPeer& self,
            std::span<EtcdPeer> peers)
      : member_(config.data / kMemberFolder),
        majority_(config.peers.size() / 2 + 1),
        notes_(notes),
        self_(self),
        peers_(peers),
        seal_file_(::open((member_ / kSealFile).c_str(), O_WRONLY | O_DSYNC | O_CLOEXEC)) {}

  Task<Error> run(Loop& loop) {
    for (Duration pause = tuning::kEtcdScrubRetryDelay;;) {
      co_await rest(loop, pause);
      const Time began = loop.now();
      const Result<bool> is_settled = co_await check();
      if (!is_settled) co_return is_settled.error();
      pause = *is_settled ? std::clamp(tuning::kEtcdScrubRestFactor * (loop.now() - began),
                                       tuning::kEtcdMinScrubInterval, tuning::kEtcdMaxScrubInterval)
                          : tuning::kEtcdScrubRetryDelay;
    }
  }

 private:
  // A fault that has yet to repeat gets its full pause, in which a write that was under way ends.
  // Two members that have each stayed for the other's sake do not ask at the same time again.
  Task<> rest(Loop& loop, Duration pause) {
    const Time end = loop.now() + (faults_in_a_row_ > 0 ? loop.jitter(pause) : pause);
    if (faults_in_a_row_ > 0) co_await loop.sleep(tuning::kEtcdScrubRetryDelay);
    while (loop.now() < end && !notes_.values.needs_check.exchange(false))
      co_await loop.sleep(tuning::kEtcdScrubWakeInterval);
  }

  // Returns whether it has come to a verdict.
  Task<Result<bool>> check() {
    const Result<Bytes> database = co_await fetch_database(self_);
    if (!database) co_return false;
    CheckedDisk disk = check_disk(member_, *database);
    const bool has_good_database =
        disk.state == State::whole || (disk.is_accounted_for && !disk.has_bad_database);
    if (has_good_database) notes_.values.set_checked(std::move(disk.values));
    if (const Result<> stored = compare_drive_with_cache(member_);
        !stored && disk.state == State::whole) {
      disk.state = State::incomplete;
      disk.problem = stored.error().message;
    }
    // A write that was under way does not show at the same place twice.
    const bool is_repeated = disk.problem == std::exchange(last_problem_, disk.problem);
    faults_in_a_row_ = disk.state == State::whole ? 0 : faults_in_a_row_ + 1;
    if (disk.state == State::whole) co_return co_await compare_and_seal(disk);
    if (!is_repeated && faults_in_a_row_ < tuning::kEtcdScrubFaultsInARow) co_return false;
    // Damage elsewhere does no harm until the next start, so the member stops only to be mended.
    if (disk.has_bad_database || co_await can_be_spared())
      co_return fail(Code::corrupt, disk.problem);
    spdlog::error("this member's disk needs mending, but etcd cannot do without it: {}",
                  disk.problem);
    if (disk.is_accounted_for) co_return co_await compare_and_seal(disk);
    // Nothing can vouch for a new value that has not passed the proxy, so none is served.
    co_return true;
  }

  Task<Result<bool>> compare_and_seal(const CheckedDisk& disk) {
    DatabaseSeal seal = disk.seal;
    co_await EtcdPeer::ask_all(peers_, tuning::kEtcdFirstPeerTimeout);
    const auto opinions = co_await poll_digests(peers_, seal, tuning::kEtcdFirstPeerTimeout);
    for (const auto [digest, members] : opinions) {
      if (digest == seal.digest) continue;
      const auto problem =
          fmt::format("the database differs from that of {} other members at revision {}", members,
                      seal.revision);
      if (members >= majority_) {
        seal.digest = digest;
        write(seal);
        co_return fail(Code::corrupt, problem);
      }
      spdlog::warn("{}", problem);
    }
    write(seal);
    co_return true;
  }

  // Whether the others have a quorum without this member, or can get one once it waits with them.
  // Each says that it may stop before it asks who stays, so no two count on each other.
  Task<bool> can_be_spared() {
    notes_.may_stop = true;
    notes_.may_stop = co_await others_suffice();
    co_return notes_.may_stop.load();
  }

  // Releases up to 0.3.0 do not know this request. Of those, only 0.3.0 may stop all the same.
  static Task<bool> stays(EtcdPeer& peer) {
    if (!std::holds_alternative<RunningMember>(peer.state())) co_return false;
    const HttpAnswer answer =
        co_await peer.supervisor().get(kScrubPath, tuning::kEtcdMaxPeerTimeout);
    co_return answer.status != 0 && answer.body != kMayStop;
  }

  Task<bool> others_suffice() {
    co_await EtcdPeer::ask_all(peers_, tuning::kEtcdMaxPeerTimeout);
    size_t running = 0;
    size_t waiting = 0;
    size_t lost_data = 0;
    for (EtcdPeer& peer : peers_) {
      running += co_await stays(peer);
      if (const auto* member = std::get_if<WaitingMember>(&peer.state())) {
        ++waiting;
        lost_data += member->may_have_had_any_entry();
      }
    }
    co_return running >= majority_ ||
        (running + waiting == peers_.size() && peers_.size() - lost_data >= majority_);
  }

  // The last seal stays true, so a failure costs nothing yet.
  void write(const DatabaseSeal& seal) {
    const std::string text = seal.to_text();
    if (::pwrite(seal_file_.get(), text.data(), text.size(), 0) != std::ssize(text))
      spdlog::warn("{}", fail_errno("cannot write the checksum of the database").error().message);
  }

  std::filesystem::path member_;
  size_t majority_;
  ScrubNotes& notes_;
  EtcdPeer& self_;
  std::span<EtcdPeer> peers_;
  Fd seal_file_;  // Opened once, so that a folder which is put in this one's place is not touched.
  std::string last_problem_;
  int faults_in_a_row_ = 0;
};

}  // namespace

Error scrub_etcd_disk(const EtcdMemberConfig& config, ScrubNotes& notes) {
  LinuxLoop loop;
  Result<EtcdPeer> self = EtcdPeer::connect(loop, config, config.id);
  if (!self) return self.error();
  Result<std::vector<EtcdPeer>> peers = EtcdPeer::connect(loop, config);
  if (!peers) return peers.error();
  return loop.run(DiskScrub(config, notes, *self, *peers).run(loop));
}

}  // namespace tierswap
