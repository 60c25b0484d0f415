#include "launch/client.h"

#include <fmt/core.h>
#include <poll.h>

#include <map>

#include "attach/tell_user.h"
#include "io/linux/watch.h"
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
  return fail(Code::unreachable, error);
}

class Inquiry {
 public:
  explicit Inquiry(Request request) : request_(std::move(request)) {}

  Result<Vm> run(const std::vector<fs::path>& folders) {
    for (const fs::path& folder : folders) waiting_[folder] = "it has not answered yet";
    for (const fs::path& folder : folders) tasks_.spawn(ask_until_answered(folder));
    tasks_.spawn(explain_wait());
    return loop_.run(outcome_.future());
  }

 private:
  Task<Result<Vm>> ask(fs::path folder) {
    const Result<Fd> socket = connect_to(folder);
    if (!socket) co_return fail(socket);
    send_request(*socket, request_);
    Watch watch(loop_, socket->get());
    co_await watch.readable();
    co_return receive_answer(*socket);
  }

  Task<> ask_until_answered(fs::path folder) {
    int denials = 0;
    for (Retry retry(loop_, tuning::kLaunchRetry);; co_await retry.wait()) {
      Result<Vm> answer = co_await ask(folder);
      denials = failed_with(answer, Code::io) ? denials + 1 : 0;
      if (failed_with(answer, Code::unreachable) ||
          (denials > 0 && denials < tuning::kMaxLaunchDenials)) {
        waiting_[folder] = answer.error().message;
        continue;
      }
      waiting_.erase(folder);
      // A VM is missing only if every host has said so.
      if (!answer && (!refusal_ || refusal_->code == Code::not_found)) refusal_ = answer.error();
      if (answer) {
        outcome_.set(std::move(answer));
      } else if (waiting_.empty() && refusal_) {
        outcome_.set(std::unexpected(*refusal_));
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

void make_room(const fs::path& folder, uint64_t ram_bytes) {
  if (ram_bytes == 0) return;
  LinuxLoop loop;
  const Time deadline = loop.now() + tuning::kRoomRetry.timeout;
  for (Retry retry(loop, tuning::kRoomRetry); !retry.is_exhausted(); loop.run(retry.wait())) {
    const Fd socket = connect_to_launch_socket(folder);
    if (!socket) return;
    send_request(socket, {.size_bytes = ram_bytes, .use = Use::none});
    pollfd answer{.fd = socket.get(), .events = POLLIN};
    if (::poll(&answer, 1, static_cast<int>(std::max(deadline - loop.now(), Duration()) / 1ms)) <=
        0)
      break;
    if (!failed_with(receive_answer(socket), Code::unreachable)) return;
  }
  tell_user(
      "tierswap: paged guests have not made room for this one in time; it starts all the same\n");
}

// Only a daemon that serves says that it has no VM of that name.
Result<> await_host(const fs::path& folder) {
  const Result<Vm> answer = ask_host({folder}, {});
  return answer || failed_with(answer, Code::not_found) ? Result<>() : fail(answer);
}

}  // namespace tierswap::launch
