// The process becomes etcd itself, so that a signal to it reaches the member. A small child, the
// minder, stays beside it: it notes in the witness how far etcd's log has come, asks for a
// learner's promotion, and keeps the gate.
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "daemon/daemons.h"
#include "daemon/etcd_command.h"
#include "daemon/etcd_gate.h"
#include "daemon/etcd_log.h"
#include "daemon/etcd_roll_call.h"
#include "daemon/etcd_seat.h"
#include "daemon/process.h"
#include "io/linux/watch.h"
#include "io/linux/witness_file.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

constexpr Duration kNoteEvery = 50ms;
constexpr Duration kAskEvery = 250ms;
constexpr DiskMark kVouchesForNothing{};

// The lock passes from a minder to the next start, which so sees the minder's last note.
struct LockedWitness {
  Fd lock;
  std::unique_ptr<Witness> witness;
};

Result<LockedWitness> lock_witness(const EtcdMemberConfig& config) {
  Result<Fd> lock = take_lock(config.runtime / "witness.lock");
  if (!lock) return fail(lock);
  auto witness = open_witness_file(config.runtime / "witness");
  if (!witness) return fail(witness);
  return LockedWitness{std::move(*lock), std::move(*witness)};
}

// The disk goes before the seat, so that no crash leaves a disk whose seat has just been given up.
Task<EtcdStart> rejoin(const EtcdMemberConfig& config, EtcdSeat& seat, Witness& witness) {
  witness.write(kVouchesForNothing);
  std::error_code ignored;
  fs::remove_all(config.data / "member", ignored);
  co_await seat.give_up();
  co_return EtcdStart{.peers = co_await seat.take_as_learner(), .joins = true};
}

// Rejoining is safe whatever the disk holds, but if most have rebooted there is nothing to rejoin.
Task<EtcdStart> await_turn(Loop& loop, const EtcdMemberConfig& config, EtcdSeat& seat,
                           EtcdRollCall& roll_call, Witness& witness) {
  for (; !co_await seat.others_decide(); co_await loop.sleep(kAskEvery)) {
    if (!co_await roll_call.may_start()) continue;
    spdlog::info("every member has answered, and it is safe to start from this disk");
    co_return EtcdStart{.peers = config.peers};
  }
  roll_call.withdraw();
  co_return co_await rejoin(config, seat, witness);
}

Result<EtcdStart> choose_start(const EtcdMemberConfig& config, EtcdOverride order) {
  const Result<LockedWitness> locked = lock_witness(config);
  if (!locked) return fail(locked);
  EtcdLog log(config.data);
  const std::optional<DiskMark> disk = log.mark();
  const std::optional<DiskMark> noted = locked->witness->read();

  const EtcdStart as_it_is{.peers = config.peers};
  if (order == EtcdOverride::alone)
    return EtcdStart{.peers = {config.peers[config.id]}, .alone = true};
  if (order == EtcdOverride::trust_disk) {
    if (disk) return as_it_is;
    return fail(Code::invalid, "this member has no disk to trust; start it without --trust-disk");
  }
  if (config.peers.size() == 1) return as_it_is;  // There is nobody to learn from, or to mislead.
  if (std::error_code ignored; !noted && fs::exists(config.first_start, ignored)) return as_it_is;

  LinuxLoop loop;
  Result<EtcdSeat> seat = EtcdSeat::find(loop, config);
  if (!seat) return fail(seat);
  // A note may be of a disk that was taken on trust, whose seat had been given up long before.
  const bool as_noted = disk && noted && disk->incarnation == noted->incarnation && *disk >= *noted;
  if (as_noted && (log.member_id() == 0 || !loop.run(seat->is_gone(log.member_id()))))
    return as_it_is;
  if (noted) locked->witness->write(kVouchesForNothing);

  // After a reboot nothing speaks for or against the disk.
  const bool in_doubt = disk && !noted;
  spdlog::warn("{}; it rejoins as a learner once the others have a quorum",
               in_doubt ? "this member has rebooted, and cannot vouch for its disk"
                        : "this member's disk is old or empty");
  auto roll_call =
      EtcdRollCall::join(loop, config, in_doubt ? std::optional(log.end()) : std::nullopt);
  if (!roll_call) return fail(roll_call);
  return loop.run(await_turn(loop, config, *seat, *roll_call, *locked->witness));
}

Task<> repeat(Loop& loop, std::function<void()> action) {
  for (;; co_await loop.sleep(kNoteEvery)) action();
}

Task<> wait_for_end(LinuxLoop& loop, const Fd& pipe) {
  Watch watch(loop, pipe.get());
  co_await watch.readable();
}

// Returns when etcd has gone, which closes the pipe.
Result<> mind(const EtcdMemberConfig& config, const Fd& pipe) {
  const Result<LockedWitness> locked = lock_witness(config);
  if (!locked) return fail(locked);
  auto gate = EtcdGate::open(config);
  if (!gate) return fail(gate);
  EtcdLog log(config.data);
  std::optional<DiskMark> noted;
  const auto note = [&] {
    const std::optional<DiskMark> mark = log.mark();
    if (!mark || mark == noted) return;
    locked->witness->write(*mark);
    if (std::error_code ignored; !noted) fs::remove(config.first_start, ignored);
    noted = mark;
  };

  LinuxLoop loop;
  Result<EtcdSeat> seat = EtcdSeat::find(loop, config);
  Scope tasks;
  if (seat) tasks.spawn(seat->earn_vote());
  tasks.spawn(repeat(loop, note));
  loop.run(wait_for_end(loop, pipe));
  gate->reset();  // The port is freed before the last note, which may wait for the disk.
  note();
  return {};
}

// Returns the end of the pipe that etcd is to hold. The kernel kills etcd when the other end
// closes, since without its minder it would vote unnoted, and no client could reach it.
Result<Fd> start_minder(const EtcdMemberConfig& config) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_NONBLOCK) != 0) return fail_errno("cannot make a pipe");
  const Fd minders_end(ends[0]);
  Fd etcds_end(ends[1]);
  if (::fcntl(etcds_end.get(), F_SETOWN, ::getpid()) != 0 ||
      ::fcntl(etcds_end.get(), F_SETSIG, SIGKILL) != 0 ||
      ::fcntl(etcds_end.get(), F_SETFL, O_ASYNC) != 0) {
    return fail_errno("cannot tie etcd to its minder");
  }
  const pid_t child = ::fork();
  if (child < 0) return fail_errno("cannot fork");
  if (child > 0) return etcds_end;

  etcds_end = Fd();
  std::signal(SIGINT, SIG_IGN);
  std::signal(SIGTERM, SIG_IGN);
  if (const Result<> minded = mind(config, minders_end); !minded) {
    spdlog::error("stopping etcd: {}", minded.error().message);
  }
  ::_exit(0);
}

}  // namespace

Result<> run_etcd_member(const EtcdMemberConfig& config, EtcdOverride order) {
  const Result<Fd> lock = take_lock(node_lock(config.runtime));
  if (!lock) return fail(lock);
  ::fcntl(lock->get(), F_SETFD, 0);  // It passes to etcd.
  raise_file_limit();
  if (::chdir(config.runtime.c_str()) != 0)
    return fail_errno("cannot enter " + config.runtime.string());
  ::unlink(kEtcdSocket);  // etcd will not replace the one that its last run left.
  if (Result<> made = make_private_folder(config.data); !made) return made;
  const Result<EtcdStart> start = choose_start(config, order);
  if (!start) return fail(start);
  const Result<Fd> pipe = start_minder(config);
  if (!pipe) return fail(pipe);
  return become(etcd_command(config, *start));
}

}  // namespace tierswap
