#include "record/recording.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>
#include <zstd.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "base/deferred.h"
#include "daemon/process.h"
#include "replay/input_file.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTimeStep = 10us;  // Finer would be false precision, and compress badly.
constexpr int kCompressionLevel = 15;

Result<fs::path> find_recorder() {
  const fs::path here = program_folder();
  for (const fs::path& folder : {here, here / "../libexec/tierswap"}) {
    if (fs::exists(folder / "tierswap-recorder")) return folder / "tierswap-recorder";
  }
  return fail(Code::not_found, "tierswap-recorder is missing; install valgrind and build again");
}

Result<> run_recorder(const RecordingOptions& options, const fs::path& folder) {
  const auto recorder = find_recorder();
  if (!recorder) return fail(recorder);
  std::vector<std::string> words{*recorder,
                                 "--tool=none",
                                 "--quiet",
                                 "--vgdb=no",
                                 "--folder=" + folder.string(),
                                 fmt::format("--window={}", options.window)};
  words.insert(words.end(), options.command.begin(), options.command.end());
  std::vector<char*> argv;
  argv.reserve(words.size() + 1);
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);

  setenv("VALGRIND_LAUNCHER", recorder->c_str(), 1);  // A tool refuses to start without one.
  pid_t pid = 0;
  if (const int error = posix_spawn(&pid, argv[0], nullptr, nullptr, argv.data(), environ)) {
    return fail(Code::io, fmt::format("cannot run {}: {}", argv[0], strerror(error)));
  }
  int status = 0;
  if (waitpid(pid, &status, 0) != pid || status != 0) {
    return fail(Code::invalid, fmt::format("{} failed, so nothing is kept", options.command[0]));
  }
  if (fs::exists(folder / "pages")) return {};
  return fail(Code::invalid, fmt::format("{} replaced itself with another program; record that one",
                                         options.command[0]));
}

Result<> write_compressed(const std::string& path, ByteView bytes) {
  Bytes packed(ZSTD_compressBound(bytes.size()), '\0');
  packed.resize(
      ZSTD_compress(packed.data(), packed.size(), bytes.data(), bytes.size(), kCompressionLevel));
  if (std::ofstream file(path, std::ios::binary); file << packed << std::flush) return {};
  return fail(Code::io, fmt::format("cannot write {}: {}", path, strerror(errno)));
}

std::string as_csv(const Trace& trace, const RecordingOptions& options) {
  std::string command = fmt::format("{}", fmt::join(options.command, " "));
  std::ranges::replace(command, '\n', ' ');
  std::string csv = fmt::format(
      "# program: {}\n# method: tierswap trace record --window {} --instructions-per-us {}\n"
      "time_us,op,page\n",
      command, options.window, options.instructions_per_us);
  for (const Access& access : trace.accesses) {
    fmt::format_to(std::back_inserter(csv), "{},{},{}\n", access.time / 1us,
                   static_cast<char>(access.op), access.page);
  }
  return csv;
}

std::vector<uint64_t> written_pages(std::span<const RecordedEvent> events) {
  std::vector<uint64_t> pages;
  for (const RecordedEvent& event : events) {
    if (event.op == 'W') pages.push_back(event.page);
  }
  std::ranges::sort(pages);
  pages.erase(std::ranges::unique(pages).begin(), pages.end());
  return pages;
}

}  // namespace

Trace trace_of(std::span<const RecordedEvent> events, uint32_t instructions_per_us) {
  const std::vector<uint64_t> pages = written_pages(events);
  const auto number = [&](uint64_t page) -> PageNo {
    return std::ranges::lower_bound(pages, page) - pages.begin();
  };
  Trace trace{.pages = static_cast<uint32_t>(pages.size())};
  std::vector<bool> live(pages.size());
  Duration time{};
  const auto add = [&](PageNo page, Op op) {
    if (op == Op::free && !live[page]) return;
    live[page] = op != Op::free;
    // A read and then a write are one fault.
    if (op == Op::write && !trace.accesses.empty() && trace.accesses.back().page == page &&
        trace.accesses.back().op == Op::read) {
      trace.accesses.pop_back();
    }
    trace.accesses.push_back({time, page, op});
  };
  for (const RecordedEvent& event : events) {
    time = std::chrono::microseconds(event.instructions / instructions_per_us);
    time -= time % kTimeStep;
    const PageNo end = number(event.page + event.count);
    for (PageNo page = number(event.page); page < end; ++page) add(page, static_cast<Op>(event.op));
  }
  for (PageNo page = 0; page < trace.pages; ++page) add(page, Op::free);
  return trace;
}

Result<Trace> record(const RecordingOptions& options) {
  std::string folder = fs::absolute(options.name + ".XXXXXX");
  if (mkdtemp(folder.data()) == nullptr) {
    return fail(Code::io, fmt::format("cannot write beside {}: {}", options.name, strerror(errno)));
  }
  const Deferred clean_up([&] { fs::remove_all(folder); });
  if (auto ran = run_recorder(options, folder); !ran) return fail(ran);
  const auto events = read_input_file(folder + "/events");
  if (!events) return fail(events);
  const auto pages = read_input_file(folder + "/pages");
  if (!pages) return fail(pages);

  Trace trace = trace_of({reinterpret_cast<const RecordedEvent*>(events->data()),
                          events->size() / sizeof(RecordedEvent)},
                         options.instructions_per_us);
  auto written = write_compressed(options.name + ".csv.zst", as_csv(trace, options));
  if (written) written = write_compressed(options.name + ".pages.zst", *pages);
  if (!written) return fail(written);
  return trace;
}

}  // namespace tierswap
