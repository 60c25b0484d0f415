// The part of QemuCommand that decides whether a guest's RAM can be paged.
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <regex>

#include "launch/qemu_command.h"

namespace tierswap::launch {
namespace {

// Devices and back ends that write to the RAM without a fault, by the start of their names.
struct Hazard {
  std::string_view prefix;
  const char* reason;
};
constexpr const char* kMapsRam =
    "another process would map the RAM, and see zeros where pages are swapped out";
constexpr const char* kPinsRam = "the device could write to a page that is evicted";
constexpr const char* kIsHuge = "pages are evicted 4 KiB at a time";
constexpr const char* kIsFile = "the RAM is in a file, such as one of huge pages";
constexpr std::array kHazards{
    Hazard{"vhost-user", kMapsRam},   Hazard{"virtio-blk-vhost-user", kMapsRam},
    Hazard{"vfio-user", kMapsRam},    Hazard{"x-pci-proxy-dev", kMapsRam},
    Hazard{"vfio", kPinsRam},         Hazard{"vhost-scsi", kPinsRam},
    Hazard{"vhost-vdpa", kPinsRam},   Hazard{"virtio-blk-vhost-vdpa", kPinsRam},
    Hazard{"scsi-generic", kPinsRam}, Hazard{"scsi-block", kPinsRam},
};

}  // namespace

std::optional<QemuCommand::Obstacle> QemuCommand::find_obstacle() const {
  for (const auto& [option, key] : {std::pair{"device", "driver"}, std::pair{"blockdev", "driver"},
                                    std::pair{"netdev", "type"}, std::pair{"nic", "type"}}) {
    for (const std::string& kind : values(option, key, key)) {
      for (const Hazard& hazard : kHazards) {
        if (kind.starts_with(hazard.prefix)) return Obstacle{kind, hazard.reason};
      }
    }
  }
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
  if (std::ranges::any_of(values("object", "qom-type", "hugetlb"), is_on))
    return Obstacle{"hugetlb=on", kIsHuge};
  // A guest that is already running must not be kept from moving, or from being restored.
  if (const auto option = asks_for_dumps(); option && !start().resumes()) {
    return Obstacle{*option,
                    "Linux would dump zeros for swapped-out pages. The monitor's dump-guest-memory "
                    "has them all"};
  }
  // The library refuses a shared file that has a name. One that has none can be reached this way.
  const std::set<std::string> ram = ram_backends();
  for (Properties& object : options("object", "qom-type")) {
    if (!ram.contains(object["id"])) continue;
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
  const std::regex pinning_device("pvrdma|virtio-(gpu|vga)-(gl|rutabaga).*");
  for (Properties& device : options("device", "driver")) {
    const std::string& driver = device["driver"];
    if (std::regex_match(driver, pinning_device)) return Obstacle{driver, kPinsRam};
    if (is_on(device["blob"])) return Obstacle{driver + " with blob=on", kPinsRam};
  }
  for (const char* option : {"display", "spice"}) {
    for (Properties& display : options(option, "type")) {
      const bool uses_gpu =
          display["type"] == "egl-headless" || (display.contains("gl") && display["gl"] != "off");
      if (uses_gpu) return Obstacle{"OpenGL", kPinsRam};
    }
  }
  const std::vector<std::string> files = values("drive", "", "file");
  if (std::ranges::count(values("blockdev", "driver", "driver"), "nvme") > 0 ||
      std::ranges::any_of(files, [](auto& file) { return file.starts_with("nvme://"); }))
    return Obstacle{"NVMe passthrough", kPinsRam};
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

// Proxmox names no accelerator, and relies on the program's name. An emulated processor pins
// nothing.
Nesting QemuCommand::nesting() const {
  std::vector<std::string> accelerators = values("accel", "accel", "accel");
  std::ranges::copy(machine_values("accel"), std::back_inserter(accelerators));
  std::vector<Properties> processors = options("cpu", "model");
  if (processors.empty() || (!accelerators.empty() && accelerators.front() == "tcg"))
    return Nesting::none;
  Properties& cpu = processors.back();
  const bool is_hosts = cpu["model"] == "host" || cpu["model"] == "max";
  bool is_declined = false;
  for (const std::string feature : {"vmx", "svm"}) {
    if (cpu.contains("-" + feature) || (cpu.contains(feature) && !is_on(cpu[feature]))) {
      is_declined = true;
    } else if (cpu.contains("+" + feature) || cpu.contains(feature)) {
      return starter() == Starter::libvirt && !is_hosts ? Nesting::in_a_model : Nesting::demanded;
    }
  }
  return is_hosts && !is_declined ? Nesting::as_the_host : Nesting::none;
}

}  // namespace tierswap::launch
