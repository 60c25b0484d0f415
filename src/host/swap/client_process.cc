#include "host/swap/client_process.h"

#include <fmt/core.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>

#include "host/swap/cgroups.h"
#include "host/swap/tuning.h"

namespace tierswap {
namespace {

// Fields of /proc/PID/stat, counted from the one after the name, which may hold any character.
constexpr size_t kState = 0;
constexpr size_t kThreads = 17;
constexpr size_t kStarted = 19;

std::vector<std::string> fields_of(pid_t id) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", id)), text, '\0');
  std::istringstream rest(text.substr(text.rfind(')') + 1));
  return {std::istream_iterator<std::string>(rest), std::istream_iterator<std::string>()};
}

// Returns when the process that has this id started, or zero if that is unknown. Empty if there is
// none, or if it has exited and only waits for its parent.
std::optional<uint64_t> start_of(pid_t id) {
  const std::vector<std::string> fields = fields_of(id);
  if (fields.size() <= kStarted) {
    if (::kill(id, 0) != 0 && errno == ESRCH) return std::nullopt;
    return 0;
  }
  if (fields[kState] == "Z" && fields[kThreads] == "1") return std::nullopt;
  return std::strtoull(fields[kStarted].c_str(), nullptr, 10);
}

bool may_be_equal(uint64_t started, uint64_t other) {
  return started == other || started == 0 || other == 0;
}

}  // namespace

std::optional<ClientProcess> ClientProcess::of(const Fd& socket) {
  ucred peer{};
  socklen_t length = sizeof peer;
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &length) != 0) return std::nullopt;
  const std::optional<uint64_t> started = peer.pid > 0 ? start_of(peer.pid) : 0;
  if (!started) return std::nullopt;
  return ClientProcess{peer.pid, *started, peer.uid};
}

uint64_t ClientProcess::own_namespace() {
  static const uint64_t inode = [] {
    struct stat about{};
    ::stat("/proc/self/ns/pid", &about);
    return about.st_ino;
  }();
  return inode;
}

bool ClientProcess::is_privileged() const { return user == 0 || user == ::geteuid(); }

bool ClientProcess::may_be_alive() const {
  if (!is_visible()) return true;
  const std::optional<uint64_t> now = start_of(id);
  return now && may_be_equal(started, *now);
}

bool ClientProcess::is_stopped() const {
  const std::vector<std::string> fields = fields_of(id);
  return is_visible() && !fields.empty() &&
         (fields[kState] == "T" || fields[kState] == "t" || is_frozen(id)) && may_be_alive();
}

bool ClientProcess::is_same(const ClientProcess& other) const {
  if (id > 0 && numbered_in != other.numbered_in)
    return started != 0 && started == other.started && user == other.user;
  return id == other.id &&
         (is_visible() ? may_be_equal(started, other.started) : user == other.user);
}

std::vector<std::string> ClientProcess::command_line() const {
  std::ifstream file(fmt::format("/proc/{}/cmdline", id));
  std::vector<std::string> words;
  for (std::string word; std::getline(file, word, '\0');) words.push_back(word);
  return words;
}

bool ClientProcess::has_incoming_guest() const {
  return std::ranges::any_of(command_line(), [](const std::string& word) {
    return word == "-incoming" || word == "--incoming";
  });
}

// The descriptor is opened first, so that it is of the process whose start is then compared.
Result<> ClientProcess::kill() const {
  const Fd process(static_cast<int>(::syscall(SYS_pidfd_open, id, 0)));
  if (!may_be_alive()) return {};
  if (!is_visible() || started == 0 || start_of(id) != started)
    return fail(Code::not_found, "/proc does not show " + name());
  if (::syscall(SYS_pidfd_send_signal, process.get(), SIGKILL, nullptr, 0) == 0) return {};
  return fail_errno("cannot kill " + name());
}

// The file is opened first, so that it is of the process whose start is then compared.
void ClientProcess::shield_from_oom_killer() const {
  std::fstream file(fmt::format("/proc/{}/oom_score_adj", id));
  if (int now = 0; is_visible() && start_of(id) == started && file >> now && now == 0)
    file.seekp(0) << tuning::kGuestOomScoreAdjustment << std::flush;
}

Duration ClientProcess::age() const {
  timespec uptime{};
  if (started == 0 || ::clock_gettime(CLOCK_BOOTTIME, &uptime) != 0) return {};
  const Duration tick = Duration(1s) / ::sysconf(_SC_CLK_TCK);
  return 1s * uptime.tv_sec + Duration(uptime.tv_nsec) - tick * static_cast<int64_t>(started);
}

std::string ClientProcess::name() const {
  return is_visible() ? fmt::format("process {}", id) : "a process in another PID namespace";
}

}  // namespace tierswap
