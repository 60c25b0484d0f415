#include "cli/command.h"

#include <fmt/format.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <csignal>

#include "base/size.h"

// jemalloc's settings. With an arena for each thread, each would keep its own peak of freed memory.
// They are here so that both programs have them: the benchmark's guests are forks of tierswap-lab.
extern "C" const char* malloc_conf;
const char* malloc_conf = "narenas:1,dirty_decay_ms:2000";

namespace tierswap {
namespace {

// CLI11 would complain of what follows from a misspelt subcommand, such as a missing option.
Result<> check_subcommand(CLI::App& program) {
  CLI::App* command = &program;
  std::string path = "tierswap";
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    path += " " + command->get_name();
  }
  std::vector<std::string> known;
  for (const CLI::App* each : command->get_subcommands({})) known.push_back(each->get_name());
  const std::vector<std::string> unused = command->remaining();
  if (known.empty() || unused.empty() || unused.front().starts_with('-')) return {};
  return fail(Code::invalid, fmt::format("`{}` has no subcommand '{}'; it has {}", path,
                                         unused.front(), fmt::join(known, ", ")));
}

std::string check_decimal(const std::string& text) {
  const bool is_digits = !text.empty() && text.find_first_not_of("0123456789") == std::string::npos;
  return is_digits && (text == "0" || text.front() != '0')
             ? ""
             : fmt::format("'{}' is not a whole number without leading zeros", text);
}

std::string check_signed_decimal(const std::string& text) {
  return check_decimal(text.starts_with('-') ? text.substr(1) : text);
}

// "nan" passes every comparison with a bound.
std::string check_finite(const std::string& text) {
  return std::isfinite(std::strtod(text.c_str(), nullptr))
             ? ""
             : fmt::format("'{}' is not a number", text);
}

// A script's unset shell variable must not send a command to the default.
std::string check_not_empty(const std::string& text) {
  return text.empty() ? "must not be empty" : "";
}

// CLI11 takes "" for 0 and "010" for 8, and a command would act on a node that it did not name.
void demand_decimals(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_type_name().starts_with("UINT")) option->check(check_decimal);
    if (option->get_type_name().starts_with("INT")) option->check(check_signed_decimal);
    if (option->get_type_name().starts_with("FLOAT")) option->check(check_finite);
  }
  for (CLI::App* each : command.get_subcommands({})) demand_decimals(*each);
}

// CLI11 would read variables for the verbs that were not typed too, after the typed one's options.
// Where verbs share a field, a variable would then overwrite an option.
void read_variables_only_if_typed(CLI::App& command) {
  std::vector<std::pair<CLI::Option*, std::string>> variables;
  for (CLI::Option* option : command.get_options()) {
    if (option->get_envname().empty()) continue;
    variables.emplace_back(option, option->get_envname());
    option->envname("")->check(check_not_empty);
  }
  command.preparse_callback([variables](size_t /*words_left*/) {
    for (const auto& [option, variable] : variables) option->envname(variable);
  });
  for (CLI::App* each : command.get_subcommands({})) read_variables_only_if_typed(*each);
}

}  // namespace

std::vector<Command::Definition>& Command::all() {
  static std::vector<Definition> definitions;
  return definitions;
}

int run_commands(CLI::App& program, int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_color_mt("tierswap"));
  spdlog::set_pattern("%H:%M:%S.%e %^%l%$: %v");
  spdlog::cfg::load_env_levels();

  program.require_subcommand(0, 1);
  for (const auto define : Command::all()) define(program);
  demand_decimals(program);
  read_variables_only_if_typed(program);
  try {
    program.parse(argc, argv);
    if (program.get_subcommands().empty()) throw CLI::CallForHelp();
  } catch (const CLI::ParseError& error) {
    const Result<> known = check_subcommand(program);
    if (known) return program.exit(error);
    fmt::print(stderr, "tierswap: {}\n", known.error().message);
    return 1;
  }
  return 0;
}

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& summary,
                      const std::string& example) {
  return *parent.add_subcommand(name, summary)->footer("Example:\n  " + example);
}

void on_run(CLI::App& command, std::function<Result<>()> action) {
  command.callback([action = std::move(action)] {
    if (const Result<> result = action(); !result) {
      fmt::print(stderr, "tierswap: {}\n", result.error().message);
      throw CLI::RuntimeError(1);
    }
  });
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& bytes,
                             const std::string& help) {
  const auto parse = [name, &bytes](const std::string& text) {
    const Result<uint64_t> size = parse_size(text);
    if (!size) throw CLI::ValidationError(name, size.error().message);
    bytes = *size;
  };
  CLI::Option* option = command.add_option_function<std::string>(name, parse, help);
  if (bytes > 0) option->default_str(format_size(bytes));
  return option->type_name("SIZE");
}

CLI::Option* add_memory_option(CLI::App& command, const std::string& name, uint64_t& bytes,
                               const std::string& help) {
  return add_size_option(command, name, bytes, help)->check([](const std::string& text) {
    const Result<uint64_t> size = parse_memory_size(text);
    return size ? "" : size.error().message;
  });
}

// CLI::PositiveNumber would print the largest double, with all its 309 digits.
CLI::Validator above_zero() {
  const auto check = [](const std::string& text) -> std::string {
    return std::strtod(text.c_str(), nullptr) > 0 ? "" : "must be a number above zero";
  };
  return {check, ""};
}

CLI::Validator or_name_of(const std::string& role) {
  const auto strip = [role](std::string& text) {
    if (text.starts_with(role + "/")) text.erase(role.size(), 1);
    if (text.starts_with(role)) text.erase(0, role.size());
    return std::string();
  };
  return {strip, ""};
}

void add_cluster_option(CLI::App& command, std::string& directory) {
  directory = "/etc/tierswap";
  command
      .add_option("--cluster", directory, "The folder that `up` or `init` made, or a host's own")
      ->type_name("DIR")
      ->envname("TIERSWAP_CLUSTER")
      ->capture_default_str();
}

}  // namespace tierswap
