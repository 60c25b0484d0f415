#include "etcd/supervisor.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <csignal>
#include <future>
#include <thread>

#include "daemon/files.h"
#include "daemon/log.h"
#include "etcd/auth_proxy.h"
#include "etcd/peer_proxy.h"
#include "etcd/scrub.h"
#include "etcd/tuning.h"
#include "etcd/wal_follower.h"
#include "io/linux/watch.h"

namespace tierswap {
namespace {

Task<> repeat_loop(Loop& loop, std::function<void()> action) {
  for (;; co_await loop.sleep(tuning::kEtcdMarkerInterval)) action();
}

Task<> wait_for_end(LinuxLoop& loop, const Fd& pipe) {
  Watch watch(loop, pipe.get());
  co_await watch.readable();
}

// Returns when etcd has exited, which closes the pipe.
Result<> supervise(const EtcdMemberConfig& config, const Fd& pipe, Fd starting, const Fd& etcds_log,
                   ScrubNotes& notes) {
  const Result<pid_t> peer_proxy = start_peer_proxy(config, pipe, std::move(starting));
  if (!peer_proxy) return fail(peer_proxy);
  std::packaged_task<void()> pass_on([from = etcds_log.get()] { pass_on_log(from); });
  const std::future<void> passed_on = pass_on.get_future();
  std::thread(std::move(pass_on)).detach();
  const Result<LockedMarker> locked = lock_marker(config);
  if (!locked) return fail(locked);
  auto proxy = AuthProxy::open(config, notes);
  if (!proxy) return fail(proxy);
  std::thread([&config, &notes] {
    spdlog::error("stopping etcd: {}", scrub_etcd_disk(config, notes).message);
    ::_exit(0);
  }).detach();
  WalFollower log(config.data / kMemberFolder);
  std::optional<CommitCounter> recorded;
  const auto update_marker = [&] {
    const std::optional<CommitCounter> counter = log.counter();
    if (counter) log.pin_end();
    if (!counter || counter == recorded) return;
    locked->rollback_marker->write(*counter);
    recorded = counter;
  };

  LinuxLoop loop;
  Scope tasks;
  tasks.spawn(repeat_loop(loop, update_marker));
  tasks.spawn(repeat_loop(loop, [pid = *peer_proxy] {
    if (::waitpid(pid, nullptr, WNOHANG) == 0) return;
    spdlog::error("stopping etcd: the proxy on its peer port has ended");
    ::_exit(0);
  }));
  loop.run(wait_for_end(loop, pipe));
  // Frees the ports before the last update, which may wait for the disk.
  proxy->reset();
  ::kill(*peer_proxy, SIGKILL);
  ::waitpid(*peer_proxy, nullptr, 0);
  update_marker();
  if (const std::optional<CommitCounter> marker = log.final_marker())
    locked->rollback_marker->write(*marker);
  passed_on.wait_for(tuning::kEtcdLastLinesTimeout);
  return {};
}

// Before etcd can acknowledge anything.
Result<> mark_as_running(const EtcdMemberConfig& config) {
  const Result<LockedMarker> locked = lock_marker(config);
  if (!locked) return fail(locked);
  if (const std::optional<CommitCounter> marker = locked->rollback_marker->read())
    locked->rollback_marker->write({marker->incarnation, marker->commits});
  return {};
}

}  // namespace

Result<LockedMarker> lock_marker(const EtcdMemberConfig& config) {
  Result<Fd> lock = take_lock(config.runtime / "witness.lock");
  if (!lock) return fail(lock);
  auto rollback_marker = open_rollback_marker(config.runtime / "witness");
  if (!rollback_marker) return fail(rollback_marker);
  return LockedMarker{std::move(*lock), std::move(*rollback_marker)};
}

Result<SupervisorPipes> start_supervisor(const EtcdMemberConfig& config) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_NONBLOCK) != 0) return fail_errno("cannot make a pipe");
  const Fd supervisors_end(ends[0]);
  Fd etcds_end(ends[1]);
  if (::fcntl(etcds_end.get(), F_SETOWN, ::getpid()) != 0 ||
      ::fcntl(etcds_end.get(), F_SETSIG, SIGKILL) != 0 ||
      ::fcntl(etcds_end.get(), F_SETFL, O_ASYNC) != 0) {
    return fail_errno("cannot tie etcd to its supervisor");
  }
  if (const Result<> marked = mark_as_running(config); !marked) return fail(marked);
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("cannot make a pipe");
  const Fd started(ends[0]);
  Fd starting(ends[1]);
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("cannot make a pipe");
  const Fd etcds_log(ends[0]);
  Fd etcds_stderr(ends[1]);
  const pid_t child = ::fork();
  if (child < 0) return fail_errno("cannot fork");
  if (child > 0) {
    // A new etcd asks the others only once whether it has run before, so the proxy must listen.
    starting = Fd();
    for (char nothing = 0; ::read(started.get(), &nothing, 1) < 0 && errno == EINTR;) {
    }
    return SupervisorPipes{std::move(etcds_end), std::move(etcds_stderr)};
  }

  etcds_end = Fd();
  etcds_stderr = Fd();
  std::signal(SIGINT, SIG_IGN);
  std::signal(SIGTERM, SIG_IGN);
  ScrubNotes notes;  // The scrub's thread runs until the process ends.
  const Result<> supervised =
      supervise(config, supervisors_end, std::move(starting), etcds_log, notes);
  if (!supervised) spdlog::error("stopping etcd: {}", supervised.error().message);
  ::_exit(0);
}

}  // namespace tierswap
