#include <fmt/format.h>

#include "base/limits.h"
#include "base/size.h"
#include "cli/command.h"
#include "model/trace_stats.h"
#include "record/recording.h"

namespace tierswap {
namespace {

Result<> run_record(const RecordingOptions& options) {
  const auto trace = record(options);
  if (!trace) return fail(trace);
  // Standard output is the recorded program's.
  fmt::print(stderr, "wrote {0}.csv.zst and {0}.pages.zst: {1} accesses to {2} in {3:.2f} s\n",
             options.name, trace->accesses.size(), format_size(trace->pages * kPageSize),
             seconds(trace->length()));
  return {};
}

Result<> run_stats(const std::string& path) {
  const auto trace = load_trace(path);
  if (!trace) return fail(trace);
  fmt::print("{}", describe_trace(*trace));
  return {};
}

void define_record(CLI::App& parent) {
  CLI::App& command =
      add_command(parent, "record", "Record a program's page accesses, and a sample of its memory",
                  "tierswap trace record --output sort -- sort big.txt -o /dev/null");
  auto options = std::make_shared<RecordingOptions>();
  command.add_option("-o,--output", options->name, "Writes NAME.csv.zst and NAME.pages.zst")
      ->capture_default_str();
  command.add_option("--window", options->window, "Leaves out repeats within this many accesses")
      ->check(above_zero())
      ->capture_default_str();
  command
      .add_option("--instructions-per-us", options->instructions_per_us,
                  "The program's native speed, which turns instructions into time")
      ->check(above_zero())
      ->capture_default_str();
  auto* excerpt =
      command.add_option("--begin-when", options->begin_when,
                         "For a server: keeps only an excerpt, from when this file appears");
  command.add_option("--accesses", options->accesses, "Ends the excerpt, and the program")
      ->check(above_zero())
      ->needs(excerpt)
      ->capture_default_str();
  command.add_option("--note", options->notes, "Adds a comment to the trace's header")
      ->allow_extra_args(false);
  command.add_option("program", options->command, "The program and its arguments")->required();
  on_run(command, [options] { return run_record(*options); });
}

void define_stats(CLI::App& parent) {
  CLI::App& command =
      add_command(parent, "stats", "Show a trace's footprint, and its faults by resident size",
                  "tierswap trace stats sort.csv.zst");
  auto path = std::make_shared<std::string>();
  command.add_option("trace", *path, "NAME.csv or NAME.csv.zst")->required();
  on_run(command, [path] { return run_stats(*path); });
}

const Command kTrace([](CLI::App& program) {
  CLI::App& command = add_command(program, "trace", "Record and describe page-access traces",
                                  "tierswap trace record -- sort big.txt -o /dev/null");
  command.require_subcommand(1);
  define_record(command);
  define_stats(command);
});

}  // namespace
}  // namespace tierswap
