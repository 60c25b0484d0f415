#include "launch/client.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/auxv.h>

#include <fstream>
#include <map>

#include "attach/tell_user.h"
#include "base/size.h"
#include "io/linux/watch.h"
#include "launch/stock_qemu.h"
#include "launch/tuning.h"

namespace tierswap::launch {
namespace {

namespace fs = std::filesystem;

Result<Fd> connect_to(const fs::path& folder) {
  if (Fd socket = connect_to_launch_socket(folder)) return socket;
  const bool is_denied = errno == EACCES;
  const std::string error =
      fail_errno("cannot connect to " + socket_in(folder).string()).error().message;
  if (is_denied) {
    return fail(Code::io, error + "; run as the host daemon's user, or in its `guest_group`");
  }
  if (std::error_code unknown; !fs::exists(folder, unknown)) {
    return fail(Code::invalid,
                fmt::format("no host daemon has made {}; start one, or name its folder in {}",
                            folder.string(), kSocketFolderVariable));
  }
  if (std::error_code unknown; fs::exists(never_served_in(folder), unknown)) {
    return fail(Code::io, fmt::format("the host daemon of {} has not served since the machine "
                                      "booted, and is not running; see its log",
                                      folder.string()));
  }
  return fail(Code::unreachable, error);
}

bool stands_in_for_qemu() {
  // NOLINTNEXTLINE(*-int-to-ptr)
  return stock_qemu_behind(reinterpret_cast<const char*>(::getauxval(AT_EXECFN))).has_value();
}

bool is_available(uint64_t bytes) {
  std::ifstream meminfo("/proc/meminfo");
  std::string word;
  while (meminfo >> word && word != "MemAvailable:") continue;
  uint64_t kib = 0;
  return meminfo >> kib && bytes <= kib * kKiB;
}

class Inquiry {
 public:
  explicit Inquiry(Request request) : request_(std::move(request)) {}

  Result<Vm> run(const std::vector<fs::path>& folders) {
    for (const fs::path& folder : folders) waiting_[folder] = "it has not answered yet";
    for (const fs::path& folder : folders) tasks_.spawn(ask_until_answered(folder));
    tasks_.spawn(explain_wait());
    if (may_go_unpaged()) tasks_.spawn(follow_switch());
    return loop_.run(outcome_.future());
  }

 private:
  bool may_go_unpaged() const { return request_.start.fallback() == pb::GuestStart::IF_UNABLE; }

  void conclude(Result<Vm> outcome) {
    if (!std::exchange(has_outcome_, true)) outcome_.set(std::move(outcome));
  }

  // libvirt accepts no client while a domain that it starts by itself waits.
  Task<> follow_switch() {
    do co_await loop_.sleep(tuning::kSwitchPollInterval);
    while (stands_in_for_qemu());
    conclude(Vm{.why_unpaged = "`tierswap qemu disable` was run while it waited for the daemon"});
  }

  Task<Result<Vm>> ask(fs::path folder) {
    const Result<Fd> socket = connect_to(folder);
    is_shut_out_ = !socket;
    if (!socket) co_return fail(socket);
    send_request(*socket, request_);
    Watch watch(loop_, socket->get());
    co_await watch.readable();
    co_return receive_answer(*socket);
  }

  Task<> ask_until_answered(fs::path folder) {
    int denials = 0;  // Not only in a row, since a daemon that cannot start listens now and then.
    for (Retry retry(loop_, tuning::kLaunchRetry);; co_await retry.wait()) {
      Result<Vm> answer = co_await ask(folder);
      const bool is_denied = failed_with(answer, Code::io);
      if (failed_with(answer, Code::unreachable) ||
          (is_denied && ++denials < tuning::kMaxLaunchDenials)) {
        waiting_[folder] = answer.error().message;
        continue;
      }
      waiting_.erase(folder);
      if (is_denied && is_shut_out_ && may_go_unpaged())
        answer = Vm{.why_unpaged = answer.error().message};
      // A VM is missing only if every host has said so.
      if (!answer && (!refusal_ || refusal_->code == Code::not_found)) refusal_ = answer.error();
      if (answer) {
        conclude(std::move(answer));
      } else if (waiting_.empty() && refusal_) {
        conclude(std::unexpected(*refusal_));
      }
      co_return;
    }
  }

  Task<> explain_wait() {
    co_await loop_.sleep(tuning::kLaunchPatience);
    for (const auto& [folder, reason] : waiting_) {
      tell_user("tierswap: waiting for the host daemon of {}: {}\n", folder.string(), reason);
    }
  }

  LinuxLoop loop_;
  Request request_;
  std::map<fs::path, std::string> waiting_;  // For each host that has yet to answer, the reason.
  std::optional<Error> refusal_;
  bool is_shut_out_ = false;  // The last failure was no answer of a daemon.
  bool has_outcome_ = false;
  Promise<Result<Vm>> outcome_;
  Scope tasks_;
};

}  // namespace

Result<Vm> ask_host(const std::vector<fs::path>& folders, const Request& request) {
  ensure(!folders.empty(), "there is a host to ask");
  return Inquiry(request).run(folders);
}

Result<> check_is_set_up(const fs::path& folder) {
  LinuxLoop loop;
  Retry retry(loop, tuning::kLaunchRetry);
  for (int attempts = 1;; ++attempts, loop.run(retry.wait())) {
    const Result<Fd> socket = connect_to(folder);
    if (socket || failed_with(socket, Code::unreachable)) return {};
    if (!failed_with(socket, Code::io) || attempts == tuning::kMaxLaunchDenials)
      return fail(socket);
  }
}

std::string lacks_room_for(uint64_t ram_bytes, const std::string& why) {
  return fmt::format(
      "this unpaged guest needs {}, and the host cannot take that back from its paged guests: {}; "
      "see `tierswap status`, and start it again",
      format_size(ram_bytes), why);
}

// Paged guests do not grow while their daemon is away, so what is available then is this guest's.
Result<> await_room(const fs::path& folder, uint64_t ram_bytes) {
  if (ram_bytes == 0) return {};
  LinuxLoop loop;
  Time deadline = loop.now() + tuning::kRepaymentPatience;
  for (Retry retry(loop, tuning::kRoomRetry); loop.now() < deadline; loop.run(retry.wait())) {
    const Result<Fd> socket = connect_to(folder);
    if (!socket && (!failed_with(socket, Code::unreachable) || is_available(ram_bytes))) return {};
    if (!socket) continue;
    send_request(*socket, {.size_bytes = ram_bytes, .use = Use::none});
    pollfd ready{.fd = socket->get(), .events = POLLIN};
    if (::poll(&ready, 1, tuning::kRepaymentPatience / 1ms) <= 0) continue;
    const Result<Vm> answer = receive_answer(*socket);
    if (failed_with(answer, Code::no_space)) return fail(answer);
    if (!failed_with(answer, Code::unreachable)) return {};
    if (answer.error().message == kIsTakingBackLoans)
      deadline = loop.now() + tuning::kRepaymentPatience;
  }
  if (is_available(ram_bytes)) return {};
  return fail(Code::no_space, lacks_room_for(ram_bytes, "its daemon does not answer"));
}

// Only a daemon that serves says that it has no VM of that name.
Result<> await_host(const fs::path& folder) {
  const Result<Vm> answer = ask_host({folder}, {});
  return answer || failed_with(answer, Code::not_found) ? Result<>() : fail(answer);
}

}  // namespace tierswap::launch
