// How a command is registered with the program. Each lives in a file of its own, which defines one
// `Command`:
//
//   const Command kGreet([](CLI::App& program) {
//     CLI::App& command = add_command(program, "greet", "Says hello", "tierswap greet --name Ada");
//     auto name = std::make_shared<std::string>();
//     command.add_option("--name", *name, "Whom to greet");
//     on_run(command, [name] { return greet(*name); });
//   });
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "base/result.h"

namespace tierswap {

struct Command {
  using Definition = void (*)(CLI::App& program);

  explicit Command(Definition definition) { all().push_back(definition); }
  static std::vector<Definition>& all();
};

// All that main() does: parses the arguments, runs the command that they name, and returns its
// status.
int run_commands(CLI::App& program, int argc, char** argv);

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& summary,
                      const std::string& example);

// A failure's message goes to stderr, and the program exits with status 1.
void on_run(CLI::App& command, std::function<Result<>()> action);

// An option such as "64MiB". What `bytes` holds now is its default.
CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& bytes,
                             const std::string& help);

// The same, for guests' memory. QEMU counts that in MiB, so a small bare number is refused.
CLI::Option* add_memory_option(CLI::App& command, const std::string& name, uint64_t& bytes,
                               const std::string& help);

// A number within `bounds`. What it holds now is its default.
template <class Number>
void add_number_option(CLI::App& command, const std::string& name, Number& number,
                       std::pair<double, double> bounds, const std::string& help) {
  command.add_option(name, number, help)
      ->check(CLI::Range(Number(bounds.first), Number(bounds.second)).description(""))
      ->capture_default_str();
}

CLI::Validator above_zero();

// A transform for a node's number, which may then be given as its name: "host/3" or "host3".
CLI::Validator or_name_of(const std::string& role);

// The option "--cluster DIR". By default it is the folder of this machine's own node.
void add_cluster_option(CLI::App& command, std::string& directory);

}  // namespace tierswap
