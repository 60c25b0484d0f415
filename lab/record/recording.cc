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
#include <map>
#include <ranges>

#include "base/deferred.h"
#include "base/limits.h"
#include "base/size.h"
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
  if (!options.begin_when.empty()) {
    words.push_back("--begin-when=" + fs::absolute(options.begin_when).string());
    words.push_back(fmt::format("--accesses={}", options.accesses));
  }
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
      "# program: {}\n# method: tierswap trace record --window {} --instructions-per-us {}\n",
      command, options.window, options.instructions_per_us);
  if (!options.begin_when.empty()) {
    csv += fmt::format("# excerpt: {} accesses of the running program, which held {}KiB\n",
                       options.accesses, trace.pages * kPageSize / kKiB);
  }
  for (const std::string& note : options.notes) csv += fmt::format("# {}\n", note);
  csv += "time_us,op,page\n";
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

Duration time_of(uint64_t instructions, uint32_t instructions_per_us) {
  const Duration time = std::chrono::microseconds(instructions / instructions_per_us);
  return time - time % kTimeStep;
}

// A read and then a write are one fault.
void append(Trace& trace, const Access& access) {
  if (access.op == Op::write && !trace.accesses.empty() &&
      trace.accesses.back().page == access.page && trace.accesses.back().op == Op::read) {
    trace.accesses.pop_back();
  }
  trace.accesses.push_back(access);
}

bool begins_excerpt(const RecordedEvent& event) { return event.op == 'B'; }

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
    append(trace, {time, page, op});
  };
  for (const RecordedEvent& event : events) {
    time = time_of(event.instructions, instructions_per_us);
    const PageNo end = number(event.page + event.count);
    for (PageNo page = number(event.page); page < end; ++page) add(page, static_cast<Op>(event.op));
  }
  for (PageNo page = 0; page < trace.pages; ++page) add(page, Op::free);
  return trace;
}

Trace excerpt_of(std::span<const RecordedEvent> events, uint32_t instructions_per_us) {
  const auto beginning = std::ranges::find_if(events, begins_excerpt);
  std::map<uint64_t, PageNo> numbers;  // Of the live pages, by address.
  const auto freed_by = [&](const RecordedEvent& event) {
    return std::ranges::subrange(numbers.lower_bound(event.page),
                                 numbers.lower_bound(event.page + event.count));
  };
  for (const RecordedEvent& event : std::span(events.begin(), beginning)) {
    if (event.op == 'W') numbers.try_emplace(event.page);
    if (event.op != 'F') continue;
    const auto freed = freed_by(event);
    numbers.erase(freed.begin(), freed.end());
  }
  Trace trace;
  for (auto& [address, number] : numbers) number = trace.pages++;

  std::vector<PageNo> unused;
  for (const RecordedEvent& event : std::span(beginning, events.end())) {
    if (event.op == 'F') {
      const auto freed = freed_by(event);
      for (const auto& [address, number] : freed | std::views::reverse) unused.push_back(number);
      numbers.erase(freed.begin(), freed.end());
      continue;
    }
    if (event.op == 'W' && !numbers.contains(event.page)) {
      if (unused.empty()) unused.push_back(trace.pages++);
      numbers[event.page] = unused.back();
      unused.pop_back();
    }
    if (begins_excerpt(event) || !numbers.contains(event.page)) continue;
    append(trace, {time_of(event.instructions - beginning->instructions, instructions_per_us),
                   numbers[event.page], static_cast<Op>(event.op)});
  }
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

  const std::span recorded(reinterpret_cast<const RecordedEvent*>(events->data()),
                           events->size() / sizeof(RecordedEvent));
  Trace trace =
      (options.begin_when.empty() ? trace_of : excerpt_of)(recorded, options.instructions_per_us);
  if (trace.accesses.empty()) {
    return fail(Code::invalid, fmt::format("{} ended before {} appeared, so nothing is kept",
                                           options.command[0], options.begin_when));
  }
  auto written = write_compressed(options.name + ".csv.zst", as_csv(trace, options));
  if (written) written = write_compressed(options.name + ".pages.zst", *pages);
  if (!written) return fail(written);
  return trace;
}

}  // namespace tierswap
