#include "daemon/log.h"

#include <fmt/core.h>
#include <spdlog/sinks/dist_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "base/log_room.h"

namespace tierswap {
namespace {

// A pipe that is writable takes PIPE_BUF bytes without a wait. The time and the level need some.
constexpr size_t kMaxLineBytes = PIPE_BUF - 128;

// Passes a line on to the given sinks only if stderr has room for it.
class DroppingSink : public spdlog::sinks::dist_sink_mt {
 public:
  using dist_sink::dist_sink;

 private:
  void sink_it_(const spdlog::details::log_msg& line) override {
    if (dropped_ > 0 && log_has_room({})) {
      const std::string notice =
          fmt::format("dropped {} lines, since nothing read this log", std::exchange(dropped_, 0));
      dist_sink::sink_it_({line.logger_name, spdlog::level::warn, notice});
    }
    if (dropped_ > 0 || !log_has_room()) {
      ++dropped_;
      return;
    }
    spdlog::details::log_msg cut = line;
    cut.payload = {line.payload.data(), std::min(line.payload.size(), kMaxLineBytes)};
    dist_sink::sink_it_(cut);
  }

  uint64_t dropped_ = 0;
};

}  // namespace

void never_wait_for_log_reader() {
  std::vector<spdlog::sink_ptr>& sinks = spdlog::default_logger()->sinks();
  sinks = {std::make_shared<DroppingSink>(sinks)};
}

void pass_on_log(int pipe) {
  const std::vector<spdlog::sink_ptr> out = {std::make_shared<spdlog::sinks::stderr_sink_st>()};
  spdlog::logger log("", std::make_shared<DroppingSink>(out));
  log.set_pattern("%v");
  std::string line;
  std::array<char, PIPE_BUF> bytes{};
  for (ssize_t size = 0; (size = ::read(pipe, bytes.data(), bytes.size())) != 0;) {
    if (size < 0 && errno == EINTR) continue;
    if (size < 0) break;
    for (const char next : std::string_view(bytes.data(), size)) {
      if (next == '\n') {
        log.warn("{}", std::exchange(line, {}));
      } else if (line.size() < kMaxLineBytes) {
        line += next;
      }
    }
  }
  if (!line.empty()) log.warn("{}", line);
}

}  // namespace tierswap
