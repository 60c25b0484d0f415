// The part of QemuCommand that decides whether a guest's RAM can be paged.
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "attach/hazards.h"
#include "base/limits.h"
#include "launch/qemu_command.h"

namespace tierswap::launch {
namespace {

using attach::kMapsRam;
using attach::kPinsRam;
using attach::Subject;

constexpr const char* kIsHuge = "pages are evicted 4 KiB at a time";
constexpr const char* kIsFile = "the RAM is in a file, such as one of huge pages";

// The options that can ask for a row of attach/hazards.h.
struct HazardousOption {
  const char* name;
  const char* implied_key;
  Subject subject;
};
constexpr auto kHazardousOptions = std::to_array<HazardousOption>({
    {"device", "driver", Subject::device},
    {"netdev", "type", Subject::netdev},
    {"nic", "type", Subject::netdev},
    {"blockdev", "driver", Subject::blockdev},
    {"drive", "", Subject::blockdev},
    {"object", "qom-type", Subject::object},
    {"incoming", "uri", Subject::migration},
});

bool depends_on(const std::string& feature, const std::string& other) {
  static const std::set<std::string> kOfSvm{
      "avic",          "decodeassists", "flushbyasid",     "gmet",        "lbrv",
      "npt",           "nrip-save",     "pause-filter",    "pfthreshold", "svm-lock",
      "svme-addr-chk", "tsc-scale",     "v-vmsave-vmload", "vgif",        "vmcb-clean",
      "vnmi"};
  return other == "svm" ? kOfSvm.contains(feature) : feature.starts_with("vmx-");
}

// libvirt's record names `npt` for these only if that is off.
bool implies_npt(const std::string& model) {
  return std::ranges::any_of(std::array{"EPYC-Rome", "EPYC-Milan", "EPYC-Genoa", "EPYC-Turin"},
                             [&](const char* family) { return model.starts_with(family); });
}

}  // namespace

std::optional<QemuCommand::Obstacle> QemuCommand::find_hazard() const {
  for (const auto& [option, implied_key, subject] : kHazardousOptions) {
    for (const Properties& properties : options(option, implied_key)) {
      for (const auto& [key, value] : properties) {
        if (const auto hazard = attach::find_hazard(subject, key, value))
          return Obstacle{is_on(value) ? hazard->name : value, hazard->reason};
      }
    }
  }
  std::vector<std::string> modes = values("global", "", "migration.mode");
  for (Properties& global : options("global", "")) {
    if (global["driver"] == "migration" && global["property"] == "mode")
      modes.push_back(global["value"]);
  }
  for (const std::string& mode : modes) {
    if (const auto hazard = attach::find_hazard(Subject::migration, "mode", mode))
      return Obstacle{mode, hazard->reason};
  }
  return std::nullopt;
}

std::optional<QemuCommand::Obstacle> QemuCommand::find_obstacle() const {
  if (std::optional<Obstacle> hazard = find_hazard()) return hazard;
  for (const size_t at : arguments_of("readconfig")) {
    if (can_be_read_twice(words_[at])) continue;
    return Obstacle{
        "-readconfig",
        words_[at] +
            " is not a readable, regular file, so RAM that it describes would not be paged"};
  }
  if (std::ranges::count(values("global", "", "property"), "memdev") > 0)
    return Obstacle{"a global memdev", "that memory would not be paged"};
  for (const char* option : {"set", "global"}) {
    for (const size_t at : arguments_of(option)) {
      if (words_[at].contains(".memdev="))
        return Obstacle{fmt::format("-{} {}", option, words_[at]),
                        "that memory would not be paged"};
    }
  }
  if (std::ranges::any_of(values("overcommit", "", "mem-lock"), is_on))
    return Obstacle{"mem-lock=on", "locked pages cannot be evicted"};
  // A guest that is already running must not be kept from moving, or from being restored.
  if (const auto option = asks_for_dumps(); option && !start().resumes()) {
    return Obstacle{*option,
                    "Linux would dump zeros for swapped-out pages. The monitor's dump-guest-memory "
                    "has them all"};
  }
  const std::set<std::string> ram = ram_backends();
  for (Properties& object : options("object", "qom-type")) {
    if (!ram.contains(object["id"])) continue;
    if (is_on(object["hugetlb"])) return Obstacle{"hugetlb=on", kIsHuge};
    // The library refuses a shared file that has a name. One that has none can be reached this way.
    const std::string& path = object["mem-path"];
    std::error_code missing;
    if (is_on(object["share"]) && std::filesystem::hard_link_count(path, missing) == 0) {
      return Obstacle{path + " with share=on",
                      "whoever else has that file open would see zeros, and so would this guest if "
                      "it migrated with x-ignore-shared"};
    }
  }
  return std::nullopt;
}

// A path may also lead to a back end through another object's link.
std::optional<std::string> QemuCommand::unnamed_backend() const {
  const std::vector<std::string> objects = values("object", "qom-type", "id");
  for (const std::string& id : ram_backends()) {
    if (!id.empty() && std::ranges::count(objects, id) == 0) return id;
  }
  return std::nullopt;
}

Result<> QemuCommand::check_pageable() const {
  if (const std::optional<Obstacle> obstacle = find_obstacle()) {
    return fail(Code::invalid,
                fmt::format("{} cannot be used with paged RAM: {}. Remove it, or give the guest a "
                            "swap disk instead",
                            obstacle->what, obstacle->why));
  }
  if (const std::optional<std::string> id = unnamed_backend()) {
    return fail(Code::invalid,
                fmt::format("no -object has the id '{}', so that memory would not be paged; name "
                            "each memory back end by its id",
                            *id));
  }
  return {};
}

// A manager shares the RAM so that a vhost-user device can be plugged in later.
std::optional<QemuCommand::Obstacle> QemuCommand::find_special_ram() const {
  if (!arguments_of("mem-path").empty()) return Obstacle{"-mem-path", kIsFile};
  if (ram_bytes() > kMaxVmBytes) return Obstacle{"its RAM", "it is larger than any VM"};
  const std::set<std::string> ram = ram_backends();
  for (Properties& object : options("object", "qom-type")) {
    const std::string& type = object["qom-type"];
    if (!ram.contains(object["id"])) continue;
    if (type != "memory-backend-ram" && type != "memory-backend-memfd")
      return Obstacle{type, kIsFile};
    if (is_on(object["share"])) return Obstacle{"share=on", kMapsRam};
  }
  for (const char* key : {"confidential-guest-support", "memory-encryption"}) {
    if (!machine_values(key).empty()) return Obstacle{key, "encrypted RAM is pinned"};
  }
  if (const std::optional<std::string> option = asks_for_dumps())
    return Obstacle{*option, "QEMU's core dumps would lack the RAM"};
  if (const std::optional<std::string> id = unnamed_backend())
    return Obstacle{"memdev=" + *id, "no -object has that id"};
  return std::nullopt;
}

// Those that the library's filter would stop as QEMU opens them.
std::optional<QemuCommand::Obstacle> QemuCommand::find_special_device() const {
  if (std::ranges::count(values("object", "qom-type", "qom-type"), "memory-backend-epc") > 0)
    return Obstacle{"SGX", "the filter of paged RAM refuses its device"};
  for (const char* option : {"display", "spice"}) {
    for (Properties& display : options(option, "type")) {
      const bool uses_gpu =
          display["type"] == "egl-headless" || (display.contains("gl") && display["gl"] != "off");
      if (uses_gpu) return Obstacle{"OpenGL", kPinsRam};
    }
  }
  return std::nullopt;
}

std::optional<std::string> QemuCommand::why_left_unpaged() const {
  if (starter() == Starter::other) return "neither libvirt nor Proxmox has started it";
  if (!guest_name()) return "it has no name";
  return find_obstacle()
      .or_else([this] { return find_special_ram(); })
      .or_else([this] { return find_special_device(); })
      .transform([](const Obstacle& found) { return found.what + ": " + found.why; });
}

// Proxmox names no accelerator, and relies on the program's name.
bool QemuCommand::uses_kvm() const {
  std::vector<std::string> accelerators = values("accel", "accel", "accel");
  std::ranges::copy(machine_values("accel"), std::back_inserter(accelerators));
  const auto enables_kvm = [](const std::string& word) { return word.ends_with("-enable-kvm"); };
  if (std::ranges::any_of(words_, enables_kvm)) return true;
  if (!accelerators.empty()) return accelerators.front().starts_with("kvm");
  return starter() != Starter::other || words_.at(program_).ends_with("kvm");
}

// An emulated processor pins nothing. QEMU applies `-vmx` last, and `+vmx` just before it.
Nesting QemuCommand::nesting(const std::string& feature) const {
  std::vector<Properties> processors = options("cpu", "model");
  if (processors.empty() || !uses_kvm()) return Nesting::none;
  Properties& cpu = processors.back();
  const bool is_hosts = cpu["model"] == "host" || cpu["model"] == "max";
  if (cpu.contains("-" + feature)) return Nesting::none;
  if (cpu.contains("+" + feature) || (cpu.contains(feature) && is_on(cpu[feature])))
    return starter() == Starter::libvirt && !is_hosts ? Nesting::in_a_model : Nesting::demanded;
  if (is_hosts) return cpu.contains(feature) ? Nesting::none : Nesting::as_the_host;
  if (implies_npt(cpu["model"]) && cpu.contains("svm")) cpu.try_emplace("npt", "on");
  const bool keeps_dependents = std::ranges::any_of(
      cpu, [&](const auto& each) { return depends_on(each.first, feature) && is_on(each.second); });
  return keeps_dependents && starter() == Starter::libvirt && start().resumes() ? Nesting::withheld
                                                                                : Nesting::none;
}

void QemuCommand::add_cpu_flag(const std::string& flag) {
  const std::vector<size_t> positions = arguments_of("cpu");
  if (!positions.empty()) words_[positions.back()] += "," + flag;
}

}  // namespace tierswap::launch
