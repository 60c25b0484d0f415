#include "cli/command.h"

#include <fmt/core.h>

#include "base/size.h"

namespace tierswap {

std::vector<Command::Definition>& Command::all() {
  static std::vector<Definition> definitions;
  return definitions;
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

void add_cluster_option(CLI::App& command, std::string& directory) {
  command.add_option("--cluster", directory, "The folder that `up` or `init` made")
      ->type_name("DIR")
      ->envname("TIERSWAP_CLUSTER")
      ->required();
}

}  // namespace tierswap
