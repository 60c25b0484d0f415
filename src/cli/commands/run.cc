#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <fstream>
#include <set>

#include "admin/setup/cluster_folder.h"
#include "attach/preload_env.h"
#include "cli/command.h"
#include "daemon/process.h"
#include "launch/arrival.h"
#include "launch/client.h"
#include "launch/environment.h"
#include "launch/paging_choice.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

constexpr const char* kProgramName = "tierswap";
constexpr unsigned kSecondsToMapRam = 30;
constexpr timespec kReportPollInterval{.tv_nsec = 10'000'000};

struct Options {
  std::string cluster;
  std::string sockets;
  std::string vm;
  std::string source;
  uint64_t resident_bytes = 0;
  std::vector<std::string> command;
};

// The configs that `init` makes name the same folder for every machine. Those of `up` name one for
// each host, since all run on this machine.
Result<std::vector<fs::path>> socket_folders(const Options& options) {
  if (!options.sockets.empty()) return std::vector<fs::path>{options.sockets};
  if (options.cluster.empty()) return std::vector<fs::path>{launch::kDefaultSocketFolder};
  const ClusterFolder cluster(options.cluster);
  const Result<AdminConfig> admin = cluster.read_admin();
  if (!admin) return fail(admin);
  std::set<fs::path> folders;
  for (uint32_t id = 0; id < admin->hosts.size(); ++id) {
    if (admin->hosts[id].empty()) continue;
    const Result<HostConfig> host = read_config<HostConfig>(cluster.config_file(kHostRole, id));
    if (host) folders.insert(fs::absolute(host->socket_folder()));
  }
  if (folders.empty()) folders.insert(launch::kDefaultSocketFolder);
  return std::vector(folders.begin(), folders.end());
}

bool daemonizes(const std::vector<std::string>& command) {
  return std::ranges::any_of(command, [](const std::string& word) {
    return word == "-daemonize" || word == "--daemonize";
  });
}

// `arrival` is the memory socket, if the guest migrates here. Returns only on failure.
Result<> become_command(std::vector<std::string> command,
                        const std::optional<std::string>& arrival) {
  if (arrival) {
    std::vector<launch::ArrivingVm> vms;
    vms.push_back({*arrival});
    const auto monitor = launch::watch_arrival(std::move(vms), /*is_paged=*/true,
                                               launch::Manager::user, daemonizes(command));
    if (!monitor) return fail(monitor);
    const auto added = launch::monitor_options_for_any_qemu(*monitor);
    if (!added) return fail(added);
    command.insert(command.end(), added->begin(), added->end());
  }
  return exec_program(std::move(command));
}

[[noreturn]] void run_as_child(const std::vector<std::string>& command,
                               const std::optional<std::string>& arrival, const sigset_t& mask) {
  ::prctl(PR_SET_PDEATHSIG, SIGTERM);
  std::signal(SIGPIPE, SIG_DFL);
  ::sigprocmask(SIG_SETMASK, &mask, nullptr);
  fmt::print(stderr, "tierswap: {}\n", become_command(command, arrival).error().message);
  ::_exit(EXIT_FAILURE);
}

// The library reports through it. The command inherits both ends, so that a write never fails.
struct ReportPipe {
  Fd reader;
  Fd writer;
  std::set<preload::Report> reports;

  bool has_report(preload::Report wanted = preload::Report::ram_found) {
    for (preload::Report next{}; ::read(reader.get(), &next, 1) == 1;) reports.insert(next);
    return reports.contains(wanted);
  }
  // Such a QEMU may take any time, as when it waits for the client of its console.
  bool is_patient() { return has_report(preload::Report::in_qemu); }
  bool has_writer() const {
    pollfd state{.fd = reader.get()};
    return ::poll(&state, 1, 0) == 0;
  }
};

Result<ReportPipe> offer_report_pipe() {
  std::array<int, 2> ends{};
  struct stat file{};
  if (::pipe2(ends.data(), O_NONBLOCK) != 0 || ::fstat(ends[1], &file) != 0)
    return fail_errno("cannot make a pipe");
  ::setenv(preload::kReportPipe, std::to_string(ends[1]).c_str(), 1);
  ::setenv(preload::kReportInode, std::to_string(file.st_ino).c_str(), 1);
  ::setenv(preload::kRunner, std::to_string(::getpid()).c_str(), 1);
  return ReportPipe{Fd(ends[0]), Fd(ends[1])};
}

std::set<pid_t> own_children() {
  std::set<pid_t> children;
  std::ifstream list("/proc/thread-self/children");
  for (pid_t child = 0; list >> child;) children.insert(child);
  return children;
}

// A script may start other guests with this program too. Those are not for this one to end.
bool is_of_another_run(pid_t process) {
  const fs::path folder = fmt::format("/proc/{}", process);
  std::ifstream arguments(folder / "cmdline");
  std::string program;
  std::string verb;
  std::getline(std::getline(arguments, program, '\0'), verb, '\0');
  std::string name;
  std::getline(std::ifstream(folder / "comm"), name);
  std::error_code ignored;
  const bool is_this_program = name == kProgramName ||
                               fs::path(program).filename() == kProgramName ||
                               fs::equivalent(folder / "exe", "/proc/self/exe", ignored);
  if (is_this_program && verb == "run") return true;
  const std::string prefix = std::string(preload::kRunner) + "=";
  std::ifstream variables(folder / "environ");
  for (std::string variable; std::getline(variables, variable, '\0');) {
    if (variable.starts_with(prefix)) return variable != prefix + std::to_string(::getpid());
  }
  return false;
}

// Kills these children, and then all others of this command, generation by generation, as each
// becomes this process's child. Returns false if one of them may not be killed.
bool kill_descendants(std::set<pid_t> children) {
  std::set<pid_t> spared;
  bool has_killed_all = true;
  do {
    for (const pid_t child : std::exchange(children, {})) {
      if (::kill(child, SIGKILL) == 0 && ::waitpid(child, nullptr, 0) == child) continue;
      spared.insert(child);
      has_killed_all = false;
    }
    std::ranges::set_difference(own_children(), spared, std::inserter(children, children.end()));
    std::erase_if(children, is_of_another_run);
  } while (!children.empty());
  return has_killed_all;
}

// Returns whether `child` has ended. Orphans that this process has adopted are collected too.
bool reap(pid_t child, int& status) {
  for (pid_t ended = 0; (ended = ::waitpid(-1, &status, WNOHANG)) > 0;) {
    if (ended == child) return true;
  }
  return false;
}

int exit_code_of(int status) {
  return WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

struct BlockedSignals {
  sigset_t awaited;
  sigset_t before;
};

BlockedSignals block_signals() {
  BlockedSignals signals{};
  for (const int number : {preload::kRamFoundSignal, SIGALRM, SIGCHLD, SIGTERM, SIGINT, SIGHUP})
    ::sigaddset(&signals.awaited, number);
  ::sigprocmask(SIG_BLOCK, &signals.awaited, &signals.before);
  return signals;
}

// After a shell's `exec` there may be children already, such as another VM's guest. Their orphans
// could not be told from the command's. So this then returns in a new process, and the first only
// passes on signals and the exit code.
Result<> leave_children_behind() {
  if (own_children().empty()) return {};
  const auto [awaited, before] = block_signals();
  const pid_t child = ::fork();
  if (child < 0) return fail_errno("cannot start a process");
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::sigprocmask(SIG_SETMASK, &before, nullptr);
    return {};
  }
  int status = 0;
  for (int number = 0; number != SIGCHLD || !reap(child, status);) {
    ::sigwait(&awaited, &number);
    if (number != SIGCHLD) ::kill(child, number);
  }
  throw CLI::RuntimeError(exit_code_of(status));
}

// A wrapper such as `setsid -f` succeeds before its QEMU has begun. So this waits for as long as a
// process that the command has left behind may yet report. Returns the signal that ends the wait,
// which is kRamFoundSignal for any report, or zero if no such process is left.
int await_orphans(ReportPipe& pipe, const sigset_t& awaited) {
  for (;;) {
    int ignored = 0;
    reap(/*child=*/0, ignored);
    const bool may_report =
        pipe.has_writer() || !std::ranges::all_of(own_children(), is_of_another_run);
    const int number = ::sigtimedwait(&awaited, nullptr, &kReportPollInterval);
    if (pipe.has_report()) return preload::kRamFoundSignal;
    if (number == SIGALRM && pipe.is_patient()) continue;
    if (number > 0 && number != SIGCHLD) return number;
    if (!may_report) return 0;
  }
}

struct Outcome {
  bool mapped_ram;
  bool timed_out;
  bool has_ended;
  int status;  // As waitpid() gives it.
};

// A command that does not map the RAM in time is killed, so that it does not run unpaged.
Result<Outcome> supervise(const std::vector<std::string>& command, ReportPipe& pipe,
                          const std::optional<std::string>& arrival) {
  const auto [awaited, before] = block_signals();
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);  // Of a QEMU that daemonizes.
  const pid_t child = ::fork();
  if (child < 0) return fail_errno("cannot start a process for " + command[0]);
  if (child == 0) run_as_child(command, arrival, before);
  pipe.writer = Fd();

  ::alarm(kSecondsToMapRam);
  bool mapped_ram = false;
  bool is_interrupted = false;
  int status = 0;
  for (int number = 0; number != SIGCHLD || !reap(child, status);) {
    ::sigwait(&awaited, &number);  // The lowest comes first, so the report precedes SIGCHLD.
    mapped_ram |= number == preload::kRamFoundSignal || pipe.has_report();
    if (number == SIGALRM && !mapped_ram && !pipe.is_patient())
      return Outcome{.timed_out = true, .has_ended = kill_descendants({child})};
    if (number == SIGTERM || number == SIGINT || number == SIGHUP) {
      is_interrupted = true;
      ::kill(child, number);
    }
  }
  mapped_ram |= pipe.has_report();
  // A QEMU that daemonizes returns only once it has mapped its RAM.
  if (!mapped_ram && status == 0 && !is_interrupted && !daemonizes(command))
    mapped_ram = await_orphans(pipe, awaited) == preload::kRamFoundSignal;
  const bool has_ended = mapped_ram || kill_descendants({});
  return Outcome{.mapped_ram = mapped_ram, .has_ended = has_ended, .status = status};
}

Result<> run(const Options& options) {
  ::prctl(PR_SET_NAME, kProgramName);  // For is_of_another_run(), whatever this file is called.
  if (const Result<> alone = leave_children_behind(); !alone) return alone;
  launch::QemuCommand command(options.command);
  const launch::Wish wish = launch::Wish::insists;
  Result<launch::PagingChoice> choice =
      choose_paging(command, wish, launch::nesting_features_of_kvm());
  if (!choice) return fail(choice);
  const Result<std::vector<fs::path>> folders = socket_folders(options);
  if (!folders) return fail(folders);
  const launch::Use use = command.is_incoming() ? launch::Use::incoming_ram : launch::Use::ram;
  pb::GuestStart start = command.start();
  start.mutable_limits()->set_resident_bytes(options.resident_bytes);
  start.set_source(options.source);
  add_condition(*choice, command, start);
  Result<launch::Vm> vm =
      launch::ask_host(*folders, {.name = options.vm, .use = use, .start = start});
  if (!vm) return fail(vm);
  if (choice = confirm(*choice, wish, *vm); !choice) return fail(choice);
  adapt_processor(*choice, command);
  const std::optional<std::string> arrival =
      command.is_incoming() ? std::optional(vm->socket) : std::nullopt;
  const Result<> ready = prepare_environment(command, options.vm, std::move(*vm));
  if (!ready) return ready;
  introduce_to_library(command, "/dev/../dev/null");
  Result<ReportPipe> pipe = offer_report_pipe();
  if (!pipe) return fail(pipe);

  const Result<Outcome> outcome = supervise(command.words(), *pipe, arrival);
  if (!outcome) return fail(outcome);
  const auto [mapped_ram, timed_out, has_ended, status] = *outcome;
  if (mapped_ram) throw CLI::RuntimeError(exit_code_of(status));
  const std::string& program = options.command[0];
  if (!has_ended) {
    return fail(Code::invalid,
                fmt::format("{} mapped no guest RAM, and this user cannot stop it, so its "
                            "guest may be running unpaged; stop it yourself",
                            program));
  }
  if (timed_out) {
    return fail(
        Code::invalid,
        fmt::format("{} mapped no guest RAM in {} s, and was stopped so that it would not run "
                    "unpaged. QEMU must be dynamically linked, and its command line must give the "
                    "size of the RAM",
                    program, kSecondsToMapRam));
  }
  if (status != 0) return fail(Code::invalid, program + " failed before it mapped its guest's RAM");
  return fail(Code::invalid,
              program + " mapped no guest RAM before it ended, so nothing was paged");
}

// CLI11 takes an argument such as "[a,b]" for a list, and has no way to turn that off.
void restore_brackets(std::vector<std::string>& command) {
  std::ifstream arguments("/proc/self/cmdline");
  std::vector<std::string> words;
  for (std::string word; std::getline(arguments, word, '\0');) words.push_back(word);
  const auto separator = std::ranges::find(words, "--");
  if (words.end() - separator > 1 && separator[1] == command.front())
    command.assign(separator + 1, words.end());
}

const Command kRun([](CLI::App& program) {
  CLI::App& command = add_command(
      program, "run", "Run an unmodified QEMU, with its guest's RAM paged by this host's daemon",
      "tierswap run vm0 --cluster /var/tmp/cluster --resident 160MiB -- qemu-system-x86_64 -m 256 "
      "disk.img");
  const auto options = std::make_shared<Options>();
  command.add_option("NAME", options->vm, "A VM of this host, at least as large as the RAM")
      ->required();
  command.add_option("COMMAND", options->command, "QEMU and its options, after --")->required();
  command.add_option("--cluster", options->cluster, "The folder that `up` made, for a trial")
      ->type_name("DIR")
      ->envname("TIERSWAP_CLUSTER");
  command.add_option("--sockets", options->sockets, "The host daemon's socket folder")
      ->type_name("DIR")
      ->envname(launch::kSocketFolderVariable)
      ->default_str(launch::kDefaultSocketFolder);
  add_memory_option(command, "--resident", options->resident_bytes,
                    "The host memory that it is entitled to. It may lend some, or borrow more")
      ->required();
  command
      .add_option("--from", options->source,
                  "The VM that the guest migrates from. Its limits and hot pages are kept")
      ->type_name("NAME");
  on_run(command, [&command, options] {
    // Both options name the daemon, so one that was typed beats the other's variable too.
    const auto is_typed = [&](const char* name) {
      return std::ranges::count(command.parse_order(), command.get_option(name)) > 0;
    };
    if (is_typed("--cluster") && !is_typed("--sockets")) options->sockets.clear();
    restore_brackets(options->command);
    return run(*options);
  });
});

}  // namespace
}  // namespace tierswap
