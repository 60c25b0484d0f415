#include "launch/arrival.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "attach/copy_guard.h"
#include "attach/preload_env.h"
#include "attach/tell_user.h"
#include "io/linux/fd.h"
#include "launch/client.h"
#include "launch/tuning.h"

namespace tierswap::launch {
namespace {

using Json = nlohmann::json;
using Clock = std::chrono::steady_clock;

// The request for a userfaultfd from /dev/userfaultfd, which older headers lack.
constexpr uint32_t kNewUserfaultfd = 0xaa00;

// Has the kernel send `process` this signal whenever there is news for a reader of `file`, before
// the call that brought the news returns. With zero, the process has yet to make itself the owner.
bool signal_on_input(const Fd& file, pid_t process, int signal) {
  return ::fcntl(file.get(), F_SETOWN, process) == 0 &&
         ::fcntl(file.get(), F_SETSIG, signal) == 0 &&
         ::fcntl(file.get(), F_SETFL, O_ASYNC | O_NONBLOCK) == 0;
}

// Whether the migration's manager has yet to take the guest over. libvirt turns this capability on
// for a target, and off again as its last step there, before it tells the source to end.
bool is_undecided(const Json& capabilities) {
  return std::ranges::count(capabilities,
                            Json{{"capability", "late-block-activate"}, {"state", true}}) > 0;
}

// It must not keep the disks' locks, nor the descriptors that libvirt has passed to QEMU.
void close_all_but(const std::set<int>& kept) {
  int first = STDERR_FILENO + 1;
  for (const int fd : kept) {
    if (first < fd) ::close_range(first, fd - 1, 0);
    first = fd + 1;
  }
  ::close_range(first, ~0U, 0);
}

void leave_standard_streams() {
  const Fd nothing(::open("/dev/null", O_RDWR));
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})
    ::dup2(nothing.get(), stream);
}

// A pipe to which nothing is written. QEMU inherits the reading end, and is killed when the other
// is closed.
struct Lifeline {
  Fd reader;
  Fd writer;
};

// The guard is kept open, so that one which has been removed and made again is not taken for it.
struct Guard {
  std::string socket;
  Fd file;
  Fd lock;  // Held until the guest has arrived.
};

constexpr const char* kNotCopied = "the swap disk was not copied";

// `lost` and `conflict` are certain. Any other failure leaves it open whether the pages are there.
bool is_certain(const Error& error) {
  return error.code == Code::lost || error.code == Code::conflict;
}

Result<> check_guard(const Guard& guard, bool accepts_incomplete_copy) {
  const Result<attach::CopyState> state = attach::read_guard(guard.socket);
  if (!state) return fail(state);
  struct stat file{};
  if (::fstat(guard.file.get(), &file) != 0) return fail_errno("cannot look at a guard");
  if (*state == attach::CopyState::lost || file.st_nlink == 0)
    return fail(Code::lost, "this host has lost pages that it was sent");
  if (accepts_incomplete_copy || *state == attach::CopyState::complete) return {};
  return fail(Code::conflict, kNotCopied);
}

void explain_refusal(std::string_view reason) {
  tell_user("tierswap: {}, so the guest cannot run here\n", reason);
}

// The checking process. QEMU's main thread writes each event and each answer, and is stopped there:
// "active" comes before it loads anything, "completed" before it answers anybody again, and RESUME
// before the guest runs.
class Watcher {
 public:
  Watcher(const Fd& monitor, const Lifeline& lifeline, const std::vector<Guard>& guards,
          Manager manager)
      : monitor_(monitor), lifeline_(lifeline), guards_(guards), manager_(manager) {}

  // The exit that follows kills QEMU, unless this has approved the migration.
  void run() {
    std::set<int> kept{monitor_.get(), lifeline_.reader.get(), lifeline_.writer.get()};
    for (const Guard& guard : guards_) kept.insert({guard.file.get(), guard.lock.get()});
    close_all_but(kept);
    for (; await_stop(); ::kill(qemu_, SIGCONT)) {
      read_messages();
      if (std::exchange(must_check_, false) && !may_go_on()) return;
      // A guest without its swap disk is watched until it is resumed, however long that takes.
      if (is_shutting_down_ || (has_arrived_ && !has_incomplete_copy())) return approve();
      if (is_resuming_) return explain_refusal(kNotCopied);
    }
  }

 private:
  // Returns false if QEMU ends first, or if /proc does not say. A message alone will not do, since
  // it can be read just before its signal is sent.
  bool await_stop() {
    for (;;) {
      if (!has_arrived_) {
        if (Clock::now() >= next_reminder_) remind_hosts();
        if (Clock::now() >= next_question_) ask_qemu();
      }
      pollfd news{.fd = monitor_.get(), .events = POLLIN};
      ::poll(&news, 1, tuning::kArrivalPollInterval / 1ms);
      if ((news.revents & ~POLLIN) != 0) return false;
      if (qemu_ = ::fcntl(monitor_.get(), F_GETOWN); qemu_ > 0) {
        std::string status;
        std::getline(std::ifstream(fmt::format("/proc/{}/status", qemu_)), status, '\0');
        if (status.contains("\nState:\tT")) return true;
        if (status.empty()) break;
      }
      if (news.revents != 0) std::this_thread::sleep_for(tuning::kArrivalStopPollInterval);
    }
    tell_user("tierswap: cannot check the migration without /proc\n");
    return false;
  }

  // One question is under way at a time. Its answer stops QEMU, and so allows a check.
  void ask_qemu() {
    next_question_ = Clock::now() + tuning::kArrivalRecheckInterval;
    if (manager_ == Manager::libvirt ? !is_loaded_ : !is_check_due_ && !shows_trouble()) return;
    const char* command =
        manager_ == Manager::libvirt ? "query-migrate-capabilities" : "query-migrate";
    const std::string question = Json{{"execute", command}, {"id", 1}}.dump();
    ::send(monitor_.get(), question.data(), question.size(), MSG_NOSIGNAL);
    next_question_ = Clock::time_point::max();
    is_check_due_ = false;
  }

  bool shows_trouble() const {
    return loss_ || !std::ranges::all_of(guards_, [](const Guard& guard) {
             return check_guard(guard, /*accepts_incomplete_copy=*/false).has_value();
           });
  }

  // Each check of a host's disk has it watch its next writes. The next daemon would not know of a
  // loss that this one has found.
  void remind_hosts() {
    for (const Guard& guard : guards_) {
      const std::filesystem::path folder = std::filesystem::path(guard.socket).parent_path();
      Fd& host = reminders_[folder];
      if (host) {
        pollfd answer{.fd = host.get(), .events = POLLIN};
        if (::poll(&answer, 1, 0) <= 0) continue;
        const Result<Vm> checked = receive_answer(host);
        if (failed_with(checked, Code::lost)) loss_ = checked.error();
        if (failed_with(checked, Code::io)) doubt_ = checked.error();
      }
      host = connect_to_launch_socket(folder);
      if (host) send_request(host, {});
    }
    next_reminder_ = Clock::now() + tuning::kArrivalReminderInterval;
    is_check_due_ = true;
  }

  void read_messages() {
    for (char next = 0; ::read(monitor_.get(), &next, 1) == 1;) {
      line_ += next;
      if (next != '\n') continue;
      Json message = Json::parse(std::exchange(line_, {}), nullptr, false);
      if (message.is_object()) follow(message);
    }
  }

  void follow(Json& message) {
    if (message["event"] == "MIGRATION") {
      follow_migration(message["data"]["status"]);
    } else if (message["event"] == "RESUME") {
      must_check_ |= !has_arrived_ && is_source_held();
      has_arrived_ = is_resuming_ = true;
    } else if (message["event"] == "SHUTDOWN") {
      is_shutting_down_ = true;
    } else if (message.contains("id") && !has_arrived_) {
      follow_answer(message["return"]);
    }
  }

  void follow_migration(const Json& status) {
    if (has_arrived_) return;  // The guest is moving on.
    has_events_ = true;
    if (status == "active") must_check_ = true;
    if (status != "completed") return;
    must_check_ |= is_source_held();
    is_loaded_ = true;
    has_arrived_ = manager_ != Manager::libvirt;
    next_question_ = Clock::now();
  }

  void follow_answer(Json& answer) {
    next_question_ = Clock::now() + tuning::kArrivalRecheckInterval;
    if (manager_ == Manager::libvirt) {
      has_arrived_ = answer.is_array() && !is_undecided(answer);
      must_check_ |= !has_arrived_;
    } else {
      has_arrived_ = answer["status"] == "completed";
      must_check_ |= answer["status"] == "active" || (!has_arrived_ && loss_);
    }
  }

  // Whether the source is sure to outlast a failure of this QEMU, until the guest has arrived.
  // Otherwise it may have sent its last bytes while they still wait in a socket.
  bool is_source_held() const {
    return manager_ == Manager::libvirt || (manager_ == Manager::user && has_events_);
  }

  bool has_incomplete_copy() const {
    return std::ranges::any_of(guards_, [](const Guard& guard) {
      return attach::read_guard(guard.socket) == attach::CopyState::incomplete;
    });
  }

  // Tells the user why not. If the source is not held, a doubt only keeps QEMU stopped, and so the
  // rest of the guest at its source.
  bool may_go_on() const {
    for (bool is_first = true;; is_first = false) {
      const Result<> checked = check();
      if (checked) return true;
      if (is_source_held() || is_certain(checked.error())) {
        explain_refusal(checked.error().message);
        return false;
      }
      if (is_first) tell_user("tierswap: the migration waits: {}\n", checked.error().message);
      pollfd end_of_qemu{.fd = monitor_.get()};
      if (::poll(&end_of_qemu, 1, tuning::kArrivalReminderInterval / 1ms) > 0) return false;
    }
  }

  // Once libvirt's guest is loaded, an incomplete copy is left to QEMU, which refuses it and tells
  // libvirt why. But it does so only once, and obeys the next order to resume.
  Result<> check() const {
    if (loss_) return std::unexpected(*loss_);
    if (doubt_ && is_source_held()) return std::unexpected(*doubt_);
    for (const Guard& guard : guards_) {
      // A daemon that has lost its disk says so in the guards before it serves.
      Result<> checked = await_host(std::filesystem::path(guard.socket).parent_path());
      if (checked) checked = check_guard(guard, manager_ == Manager::libvirt && is_loaded_);
      if (!checked) return checked;
    }
    return {};
  }

  // If it dies before the last step, QEMU is killed rather than left stopped.
  void approve() const {
    for (const Guard& guard : guards_) ::flock(guard.lock.get(), LOCK_UN);
    ::fcntl(monitor_.get(), F_SETFL, 0);
    ::shutdown(monitor_.get(), SHUT_RDWR);  // A program that has started QEMU may have it open too.
    ::kill(qemu_, SIGCONT);
    ::fcntl(lifeline_.reader.get(), F_SETFL, 0);
  }

  const Fd& monitor_;
  const Lifeline& lifeline_;
  const std::vector<Guard>& guards_;
  Manager manager_;
  pid_t qemu_ = 0;
  std::string line_;
  std::map<std::filesystem::path, Fd> reminders_;  // Each host has one under way.
  std::optional<Error> loss_;
  std::optional<Error> doubt_;  // A loss could have gone unseen while the disk failed its reads.
  Clock::time_point next_question_;
  Clock::time_point next_reminder_;  // At once, since a swap disk is copied before any event.
  bool is_check_due_ = false;
  bool must_check_ = false;  // Before QEMU goes on.
  bool has_events_ = false;
  bool is_loaded_ = false;
  bool has_arrived_ = false;  // The source may end, so no later check may begin.
  bool is_resuming_ = false;
  bool is_shutting_down_ = false;
};

}  // namespace

Result<> refuse_post_copy() {
  auto code = std::to_array<sock_filter>({
      {BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(seccomp_data, nr)},
      {BPF_JMP | BPF_JEQ | BPF_K, 3, 0, SYS_userfaultfd},
      {BPF_JMP | BPF_JEQ | BPF_K, 0, 3, SYS_ioctl},
      {BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(seccomp_data, args) + sizeof(uint64_t)},
      {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, kNewUserfaultfd},
      {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ERRNO | EPERM},
      {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW},
  });
  const sock_fprog program{code.size(), code.data()};
  const auto load = [&] { return ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0; };
  if (load() || (errno == EACCES && ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 && load())) {
    return {};
  }
  return fail_errno("cannot install a seccomp filter");
}

Result<int> watch_arrival(std::vector<ArrivingVm> vms, bool is_paged, Manager manager,
                          bool daemonizes) {
  std::vector<Guard> guards;
  for (auto& [socket, lock] : vms) {
    const std::string path = attach::guard_path(socket);
    Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
    if (!file) return fail_errno("cannot open " + path);
    if (lock) {
      if (const Result<> accepted = attach::accept_arrival_lock(lock); !accepted)
        return fail(accepted);
    } else {
      lock = Fd(::fcntl(file.get(), F_DUPFD_CLOEXEC, 0));
      if (const Result<> marked = attach::mark_arriving(lock); !marked) return fail(marked);
    }
    guards.push_back({socket, std::move(file), std::move(lock)});
  }

  constexpr std::string_view kEnableEvents = R"({"execute": "qmp_capabilities"})";
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) != 0) {
    return fail_errno("cannot make a monitor for QEMU");
  }
  Fd ours(ends[0]);
  Fd qemus(ends[1]);
  if (::write(ours.get(), kEnableEvents.data(), kEnableEvents.size()) < 0) {
    return fail_errno("cannot write to QEMU's monitor");
  }

  if (::pipe(ends.data()) != 0) return fail_errno("cannot make a pipe");
  Lifeline lifeline{Fd(ends[0]), Fd(ends[1])};

  // Paged RAM's library names the process, which may be a child of this one.
  const pid_t command = ::getpid();
  const pid_t qemu = is_paged ? 0 : command;

  // It is a grandchild, because QEMU would never reap a child that it does not know of. Its own
  // session keeps the terminal's signals from it.
  const pid_t child = ::fork();
  if (child == 0) {
    ::setsid();
    const pid_t watcher = ::fork();
    if (watcher == 0) {
      if (daemonizes) leave_standard_streams();
      Watcher(ours, lifeline, guards, manager).run();
      // A wrapper such as runuser has stopped itself along with QEMU, and passes this signal on. So
      // a QEMU that was not approved is killed first.
      lifeline.writer = Fd();
      ::kill(command, SIGCONT);
      ::_exit(EXIT_SUCCESS);
    }
    ::_exit(watcher > 0 ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  int status = 0;
  if (child < 0 || TEMP_FAILURE_RETRY(::waitpid(child, &status, 0)) != child || status != 0) {
    return fail(Code::io, "cannot start the process that checks the migration");
  }
  if (!signal_on_input(ours, qemu, SIGSTOP) || !signal_on_input(lifeline.reader, qemu, SIGKILL)) {
    return fail_errno("cannot make QEMU wait for the check of the migration");
  }
  const int reader = lifeline.reader.release();
  if (is_paged) {
    ::setenv(preload::kArrivalMonitor, std::to_string(ours.release()).c_str(), 1);
    ::setenv(preload::kArrivalLifeline, std::to_string(reader).c_str(), 1);
  }
  return qemus.release();
}

std::vector<std::string> monitor_options(int socket) {
  return {"-chardev", fmt::format("socket,id=tierswap-arrival,fd={}", socket), "-mon",
          "chardev=tierswap-arrival,mode=control"};
}

// The monitor comes from a file, because with `-mon` QEMU would leave out its default one.
Result<std::vector<std::string>> monitor_options_for_any_qemu(int socket) {
  const std::string config = fmt::format(R"([chardev "tierswap-arrival"]
backend = "socket"
fd = "{}"
[mon]
chardev = "tierswap-arrival"
mode = "control"
)",
                                         socket);
  std::array<int, 2> ends{};
  if (::pipe(ends.data()) != 0) return fail_errno("cannot make a pipe");
  const Fd writer(ends[1]);
  ::fchmod(writer.get(), 0444);  // QEMU opens it anew, and may be another user by then.
  if (::write(writer.get(), config.data(), config.size()) != std::ssize(config)) {
    return fail_errno("cannot write to a pipe");
  }
  return std::vector<std::string>{"-readconfig", fmt::format("/proc/self/fd/{}", ends[0]),
                                  "-global", "migration.x-events=on"};
}

}  // namespace tierswap::launch
