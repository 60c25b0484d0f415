#include "attach/preload/monitor_guard.h"

#include <algorithm>
#include <array>
#include <utility>

#include "attach/hazards.h"
#include "attach/preload/qemu_commands.h"
#include "attach/preload/qemu_error.h"
#include "attach/preload/qemu_value.h"
#include "attach/tell_user.h"

namespace tierswap::preload {
namespace {

using attach::find_hazard;
using attach::Hazard;
using attach::Subject;

struct Command {
  Subject subject;
  std::string_view qmp_name;
  std::string_view hmp_name;
  std::string_view key;  // The property that chooses what it sets up.
  // Where HMP has that property, or a line of options in which that may come without its key.
  std::string_view hmp_argument;
};

constexpr std::array kCommands{
    Command{Subject::device, "device_add", "device_add", "driver", "driver"},
    Command{Subject::netdev, "netdev_add", "netdev_add", "type", "type"},
    Command{Subject::blockdev, "blockdev-add", "drive_add", "driver", "opts"},
    Command{Subject::object, "object-add", "object_add", "qom-type", "object"},
    Command{Subject::migration, "migrate-set-parameters", "migrate_set_parameter", "mode", "value"},
    Command{Subject::migration, "migrate", "migrate", "uri", "uri"},
    Command{Subject::migration, "migrate-incoming", "migrate_incoming", "uri", "uri"},
};

std::array<QmpHandler, kCommands.size()> own_qmp_handlers;
std::array<HmpHandler, kCommands.size()> own_hmp_handlers;

std::optional<Hazard> hazard_among(Subject subject, QemuValue properties) {
  for (const auto& [key, value] : properties.members()) {
    if (auto hazard = find_hazard(subject, key, value.text())) return hazard;
    if (auto hazard = hazard_among(subject, value)) return hazard;
  }
  return std::nullopt;
}

// The line is KEY=VALUE,... or a JSON object.
std::optional<Hazard> hazard_in_line(const Command& command, std::string_view line) {
  const char* separators = line.starts_with('{') ? "{}:,\"' " : "=,";
  for (std::string_view key = command.key; !line.empty();) {
    const std::string_view word = line.substr(0, line.find_first_of(separators));
    line.remove_prefix(std::min(word.size() + 1, line.size()));
    if (word.empty()) continue;
    if (auto hazard = find_hazard(command.subject, std::exchange(key, word), word)) return hazard;
  }
  return std::nullopt;
}

std::string refuse(const Hazard& hazard) {
  const std::string refusal =
      fmt::format("tierswap: {} cannot be used with paged RAM: {}", hazard.name, hazard.reason);
  tell_user("{}\n", refusal);
  return refusal;
}

template <size_t kIndex>
void guard_qmp(void* arguments, void** answer, void** error) {
  if (const auto hazard = hazard_among(kCommands[kIndex].subject, QemuValue(arguments)))
    return set_qemu_error(error, refuse(*hazard));
  own_qmp_handlers[kIndex](arguments, answer, error);
}

// The library has no way to print on a human's monitor. So the refusal takes the place of the name
// that was asked for. QEMU knows no such thing, and quotes it as it says so.
void spoil_if_hazardous(const Command& command, QemuValue arguments) {
  const QemuValue argument = arguments[command.hmp_argument];
  const std::optional<Hazard> hazard = hazard_among(command.subject, arguments).or_else([&] {
    return hazard_in_line(command, argument.text());
  });
  if (!hazard) return;
  std::string refusal = refuse(*hazard);
  std::erase(refusal, ',');
  const bool is_line = command.subject == Subject::blockdev || command.subject == Subject::object;
  argument.set_text(is_line ? fmt::format("{}={}", command.key, refusal) : refusal);
}

template <size_t kIndex>
void guard_hmp(void* monitor, void* arguments) {
  spoil_if_hazardous(kCommands[kIndex], QemuValue(arguments));
  own_hmp_handlers[kIndex](monitor, arguments);
}

// QEMU tells a handler nothing of its command, so each command needs a function of its own.
template <size_t kIndex = 0>
void replace_handlers() {
  if (QmpHandler* handler = find_qmp_handler(kCommands[kIndex].qmp_name))
    own_qmp_handlers[kIndex] = std::exchange(*handler, guard_qmp<kIndex>);
  if (HmpHandler* handler = find_hmp_handler(kCommands[kIndex].hmp_name))
    own_hmp_handlers[kIndex] = std::exchange(*handler, guard_hmp<kIndex>);
  if constexpr (kIndex + 1 < kCommands.size()) replace_handlers<kIndex + 1>();
}

}  // namespace

void guard_monitors() {
  static bool is_done = false;
  if (!std::exchange(is_done, true)) replace_handlers();
}

}  // namespace tierswap::preload
