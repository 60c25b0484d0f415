#include "bench/primitives.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "attach/memfd.h"
#include "attach/userfaultfd.h"
#include "base/deferred.h"
#include "base/limits.h"
#include "io/linux/fixed_file.h"

namespace tierswap {
namespace {

constexpr uint32_t kSamples = 8192;

enum class Responder : uint8_t { asleep, polling, asleep_on_own_core };

// `step` returns whether it worked.
Result<Histogram> time_each(const auto& step) {
  Histogram times;
  for (uint32_t sample = 0; sample < kSamples; ++sample) {
    const Time start = std::chrono::steady_clock::now();
    if (!step(sample)) return fail_errno("a step failed");
    times.record(std::chrono::steady_clock::now() - start);
  }
  return times;
}

void pin(int core) {
  cpu_set_t only{};
  CPU_SET(core, &only);
  ::sched_setaffinity(0, sizeof only, &only);
}

// Times `step` while another process calls `answer` whenever `fd` is readable.
Result<Histogram> time_against(Responder responder, int fd, const auto& answer, const auto& step) {
  cpu_set_t allowed{};
  ::sched_getaffinity(0, sizeof allowed, &allowed);
  const Deferred unpin([&] { ::sched_setaffinity(0, sizeof allowed, &allowed); });
  const int own = ::sched_getcpu();
  cpu_set_t others = allowed;
  CPU_CLR(own, &others);
  if (responder != Responder::asleep_on_own_core && CPU_COUNT(&others) == 0) {
    return fail(Code::invalid, "it takes two cores");
  }
  pin(own);
  const pid_t child = ::fork();
  if (child < 0) return fail_errno("cannot fork");
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (responder != Responder::asleep_on_own_core) ::sched_setaffinity(0, sizeof others, &others);
    for (pollfd wait{fd, POLLIN, 0};;) {
      if (::poll(&wait, 1, responder == Responder::polling ? 0 : -1) > 0) answer();
    }
  }
  Result<Histogram> times = time_each(step);
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
  return times;
}

Result<Histogram> time_faults(Responder handler) {
  const auto file = create_memfd("tierswap-primitives", kSamples * kPageSize);
  if (!file) return fail(file);
  const auto memory = Mapping::of(*file, kSamples * kPageSize);
  if (!memory) return fail(memory);
  const auto faults = Userfaultfd::create({memory->address(), kSamples}, false);
  if (!faults) return fail(faults);
  const Bytes page(kPageSize, 'x');
  const auto install = [&] {
    std::array<uffd_msg, 1> event{};
    const auto read = faults->read(event);
    const auto hole = read && !read->empty() ? faults->faulted_page(event[0]) : std::nullopt;
    if (hole) std::ignore = faults->copy(*hole, page);
  };
  return time_against(handler, faults->fd(), install, [&](uint32_t sample) {
    return *memory->as<volatile char>(sample * kPageSize) == 'x';
  });
}

Result<Histogram> time_round_trips(Responder server) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  auto* name = reinterpret_cast<sockaddr*>(&address);
  const Fd listener(::socket(AF_INET, SOCK_STREAM, 0));
  const Fd near(::socket(AF_INET, SOCK_STREAM, 0));
  if (::bind(listener.get(), name, length) != 0 || ::listen(listener.get(), 1) != 0 ||
      ::getsockname(listener.get(), name, &length) != 0 ||
      ::connect(near.get(), name, length) != 0) {
    return fail_errno("cannot connect over loopback");
  }
  const Fd far(::accept(listener.get(), nullptr, nullptr));
  const int on = 1;
  ::setsockopt(far.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  Bytes page(kPageSize, 'x');
  const auto reply = [&] {
    if (::recv(far.get(), page.data(), 1, 0) == 1) ::send(far.get(), page.data(), kPageSize, 0);
  };
  return time_against(server, far.get(), reply, [&](uint32_t) {
    return ::send(near.get(), page.data(), 1, 0) == 1 &&
           ::recv(near.get(), page.data(), kPageSize, MSG_WAITALL) == kPageSize;
  });
}

Result<Histogram> time_durable_writes(const std::filesystem::path& folder) {
  const auto path = folder / fmt::format("tierswap-primitives-{}", ::getpid());
  const auto file = open_fixed_file(path, kSamples * kPageSize);
  if (!file) return fail(file);
  const Deferred remove([&] { ::unlink(path.c_str()); });
  const Bytes page(kPageSize, 'x');
  return time_each([&](uint32_t sample) {
    const auto offset = static_cast<off_t>(sample * kPageSize);
    return ::pwrite(file->get(), page.data(), kPageSize, offset) == kPageSize &&
           ::fdatasync(file->get()) == 0;
  });
}

double microseconds(const Histogram& times, double share) {
  return seconds(times.quantile(share)) * 1e6;
}

}  // namespace

std::vector<PrimitiveRow> measure_primitives(const std::filesystem::path& folder) {
  return {
      {"fault_asleep", "fault, handler asleep on another core", time_faults(Responder::asleep)},
      {"fault_polling", "fault, handler polling", time_faults(Responder::polling)},
      {"fault_own_core", "fault, handler asleep on the guest's core",
       time_faults(Responder::asleep_on_own_core)},
      {"durable_write", "durable 4 KiB write", time_durable_writes(folder)},
      {"round_trip", "4 KiB over loopback TCP, server asleep", time_round_trips(Responder::asleep)},
      {"round_trip_polling", "4 KiB over loopback TCP, server polling",
       time_round_trips(Responder::polling)},
  };
}

std::string primitives_table(const std::vector<PrimitiveRow>& rows) {
  std::string table = fmt::format("{:<44}{:>9}{:>9}\n", "", "p50 us", "p99 us");
  for (const auto& [key, title, times] : rows) {
    table += times ? fmt::format("{:<44}{:>9.1f}{:>9.1f}\n", title, microseconds(*times, 0.5),
                                 microseconds(*times, 0.99))
                   : fmt::format("{:<44}not measured: {}\n", title, times.error().message);
  }
  return table;
}

std::string primitives_json(const std::vector<PrimitiveRow>& rows) {
  nlohmann::ordered_json json;
  for (const auto& [key, title, times] : rows) {
    if (!times) continue;
    json[key] = {{"p50_us", microseconds(*times, 0.5)}, {"p99_us", microseconds(*times, 0.99)}};
  }
  return json.dump(2) + "\n";
}

}  // namespace tierswap
