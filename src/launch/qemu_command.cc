#include "launch/qemu_command.h"

#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/statfs.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <sstream>

#include "attach/copy_guard.h"
#include "attach/swap_disk.h"
#include "base/limits.h"
#include "base/size.h"
#include "format/checksum.h"

namespace tierswap::launch {
namespace {

using Json = nlohmann::json;

// QEMU's own default for -m, and what it rounds that option up to.
constexpr uint64_t kDefaultRamBytes = 128 * kMiB;
constexpr uint64_t kRamAlignment = 8 * kKiB;
// What is nested deeper is left out, since printing it would overflow the stack.
constexpr int kMaxJsonDepth = 32;

bool is_qemu(const std::string& word) {
  const std::string name = std::filesystem::path(word).filename();
  return name.starts_with("qemu-system-") || name == "qemu-kvm" || name == "kvm";
}

// QEMU makes the file if there is none.
bool is_on_tmpfs(const std::filesystem::path& path) {
  struct statfs system{};
  return (::statfs(path.c_str(), &system) == 0 ||
          ::statfs(path.parent_path().c_str(), &system) == 0) &&
         system.f_type == TMPFS_MAGIC;
}

// A doubled comma is a comma within a value.
std::vector<std::string> split_at_commas(std::string_view text) {
  std::vector<std::string> parts(1);
  for (size_t at = 0; at < text.size(); ++at) {
    if (text[at] != ',') {
      parts.back() += text[at];
    } else if (text.substr(at).starts_with(",,")) {
      parts.back() += text[++at];
    } else {
      parts.emplace_back();
    }
  }
  return parts;
}

// Each gets a dotted key that ends in its own, as in `file.driver`. The rest only makes it unique.
void add_nested_strings(const Json& parent, std::map<std::string, std::string>& properties) {
  for (const auto& [key, value] : parent.items()) {
    if (value.is_structured()) add_nested_strings(value, properties);
    if (value.is_string()) properties[fmt::format("{}.{}", properties.size(), key)] = value;
  }
}

std::map<std::string, std::string> parse_properties(const std::string& text,
                                                    const std::string& implied) {
  std::map<std::string, std::string> properties;
  const auto is_shallow = [](int depth, Json::parse_event_t, Json&) {
    return depth < kMaxJsonDepth;
  };
  if (const Json json = Json::parse(text, is_shallow, false); json.is_object()) {
    for (const auto& [key, value] : json.items()) {
      properties[key] = value.is_string() ? value.get<std::string>() : value.dump();
      if (value.is_structured()) add_nested_strings(value, properties);
    }
    return properties;
  }
  for (const std::string& part : split_at_commas(text)) {
    if (const size_t equals = part.find('='); equals != std::string::npos) {
      properties[part.substr(0, equals)] = part.substr(equals + 1);
    } else if (properties.empty() && !implied.empty()) {
      properties[implied] = part;
    } else {
      properties[part] = "on";
    }
  }
  return properties;
}

// As QEMU reads sizes: "1.5G", "262144k", or a number of `default_unit`. Zero if it is none.
uint64_t parse_qemu_size(const std::string& text, uint64_t default_unit) {
  char* suffix = nullptr;
  const double number = std::strtod(text.c_str(), &suffix);
  const size_t power = std::string_view("BKMGT").find(static_cast<char>(std::toupper(*suffix)));
  const uint64_t unit = power == std::string_view::npos ? default_unit : uint64_t{1} << 10 * power;
  const double bytes = std::round(number * static_cast<double>(unit));
  return bytes > 0 && bytes < 0x1p62 ? static_cast<uint64_t>(bytes) : 0;
}

// An option may name an object by its path, such as "/objects/dimm". QEMU skips empty parts.
std::string id_in(std::string path) {
  path.erase(path.find_last_not_of('/') + 1);
  return path.substr(path.rfind('/') + 1);
}

}  // namespace

bool QemuCommand::is_on(const std::string& value) {
  return value == "on" || value == "true" || value == "yes" || value == "y" || value == "on-fault";
}

bool QemuCommand::can_be_read_twice(const std::string& path) {
  std::error_code missing;
  return std::filesystem::is_regular_file(path, missing) && std::ifstream(path);
}

std::string export_name_for_libvirt(const SwapDisk& disk) {
  return fmt::format("tierswap={},size={},quota={}", disk.vm, disk.size_bytes, disk.quota_bytes);
}

std::string vm_name_for(const std::string& guest) {
  constexpr size_t kDigits = 16;
  std::string name = guest.substr(0, kMaxVmNameLength);
  const auto is_odd = [](unsigned char c) { return !std::isalnum(c) && c != '-' && c != '.'; };
  std::ranges::replace_if(name, is_odd, '_');
  if (name.starts_with('-') || name.starts_with('.')) name.front() = '_';
  if (name == guest) return name;
  return fmt::format("{}-{:0{}x}", name.substr(0, kMaxVmNameLength - 1 - kDigits), checksum(guest),
                     kDigits);
}

QemuCommand::QemuCommand(std::vector<std::string> words)
    : words_(std::move(words)), program_(std::ranges::find_if(words_, is_qemu) - words_.begin()) {
  for (const size_t at : arguments_of("readconfig")) read_config(at);
}

void QemuCommand::read_config(size_t position) {
  if (!can_be_read_twice(words_[position])) return;
  std::ifstream file(words_[position]);
  for (std::string line; std::getline(file, line);) {
    // A line is `[group]`, `[group "id"]` or `key = "value"`.
    std::istringstream parts(line);
    std::string before_quote;
    std::string quoted;
    const bool has_quote =
        std::getline(parts, before_quote, '"') && std::getline(parts, quoted, '"');
    std::istringstream words(before_quote.substr(line.starts_with('[') ? 1 : 0));
    std::string name;
    std::string sign;
    words >> name >> sign;
    if (line.starts_with('[')) {
      name = name.substr(0, name.find(']'));
      file_options_.push_back({position, name == "memory" ? "m" : name, {}});
      if (has_quote) file_options_.back().properties["id"] = quoted;
    } else if (!file_options_.empty() && has_quote && sign == "=" && !name.starts_with('#')) {
      file_options_.back().properties[name] = quoted;
    }
  }
}

void QemuCommand::add_option(const std::string& name, const std::string& argument) {
  if (program_ < words_.size()) words_.insert(words_.end(), {name, argument});
}

std::vector<size_t> QemuCommand::arguments_of(std::string_view name) const {
  std::vector<size_t> positions;
  for (size_t at = program_ + 1; at + 1 < words_.size(); ++at) {
    const std::string_view word = words_[at];
    if (word.starts_with('-') && word.substr(word.starts_with("--") ? 2 : 1) == name) {
      positions.push_back(++at);
    }
  }
  return positions;
}

std::vector<QemuCommand::Properties> QemuCommand::options(std::string_view name,
                                                          const std::string& implied) const {
  std::multimap<size_t, Properties> all;
  for (const size_t at : arguments_of(name)) all.emplace(at, parse_properties(words_[at], implied));
  for (const FileOption& option : file_options_) {
    if (option.name == name) all.emplace(option.position, option.properties);
  }
  const auto in_order = all | std::views::values;
  return {in_order.begin(), in_order.end()};
}

std::vector<std::string> QemuCommand::values(std::string_view name, const std::string& implied,
                                             const std::string& key) const {
  std::vector<std::string> all;
  for (Properties& option : options(name, implied)) {
    if (option.contains(key)) all.push_back(option[key]);
  }
  return all;
}

std::vector<std::string> QemuCommand::machine_values(const std::string& key) const {
  std::vector<std::string> all = values("machine", "type", key);
  std::ranges::copy(values("M", "type", key), std::back_inserter(all));
  return all;
}

bool QemuCommand::is_machineless() const {
  const std::vector<std::string> types = machine_values("type");
  return !types.empty() && types.back() == "none";
}

bool QemuCommand::has_no_guest() const {
  static const std::set<std::string> kQuestions{"-h",  "-help",  "-version",
                                                "--h", "--help", "--version"};
  const std::string& last = words_.back();
  const std::string last_part = last.substr(last.rfind(',') + 1);
  return is_machineless() || (words_.size() == program_ + 2 && kQuestions.contains(last)) ||
         (!guest_name() && (last_part == "help" || last_part == "?"));
}

std::optional<bool> QemuCommand::asks_for_merging() const {
  std::vector<std::string> said = machine_values("mem-merge");
  std::ranges::copy(values("object", "qom-type", "merge"), std::back_inserter(said));
  return said.empty() ? std::nullopt : std::optional(std::ranges::any_of(said, is_on));
}

std::optional<std::string> QemuCommand::asks_for_dumps() const {
  for (const char* key : {"dump-guest-core", "dump_guest_core"}) {
    const std::vector<std::string> said = machine_values(key);
    if (!said.empty() && is_on(said.back())) return "dump-guest-core=on";
  }
  for (Properties& object : options("object", "qom-type")) {
    if (is_on(object["dump"]) && ram_backends().contains(object["id"])) return "dump=on";
  }
  return std::nullopt;
}

Starter QemuCommand::starter() const {
  if (std::ranges::count(values("chardev", "backend", "id"), "charmonitor") > 0)
    return Starter::libvirt;
  return arguments_of("id").empty() ? Starter::other : Starter::proxmox;
}

bool QemuCommand::daemonizes() const {
  return std::ranges::any_of(words_, [](const std::string& word) {
    return word == "-daemonize" || word == "--daemonize";
  });
}

std::optional<std::string> QemuCommand::guest_name() const {
  if (starter() == Starter::proxmox) return "pve-" + words_[arguments_of("id").back()];
  const std::vector<std::string> names = values("name", "guest", "guest");
  return names.empty() ? std::nullopt : std::optional(names.back());
}

std::string QemuCommand::uuid() const {
  std::vector<std::string> uuids = values("smbios", "", "uuid");
  for (const size_t at : arguments_of("uuid")) uuids.push_back(words_[at]);
  return uuids.empty() ? "" : uuids.back();
}

pb::GuestStart QemuCommand::start() const {
  pb::GuestStart start;
  // Release 0.3.0 went by -uuid alone, and its guests must be known again when they migrate.
  if (starter() == Starter::proxmox || !arguments_of("uuid").empty()) start.set_uuid(uuid());
  start.set_resumes(is_incoming() || !arguments_of("loadvm").empty() ||
                    !arguments_of("loadstate").empty());
  start.set_ram_bytes(ram_bytes());
  return start;
}

int QemuCommand::monitor_socket() const {
  for (Properties& device : options("chardev", "backend")) {
    if (device["id"] == "charmonitor" && device.contains("fd"))
      return static_cast<int>(std::strtol(device["fd"].c_str(), nullptr, 10));
  }
  return -1;
}

std::set<std::string> QemuCommand::main_backends() const {
  std::set<std::string> ids;
  for (const std::string& id : values("numa", "type", "memdev")) ids.insert(id_in(id));
  for (const char* key : {"memory-backend", "memory_backend"}) {
    for (const std::string& id : machine_values(key)) ids.insert(id_in(id));
  }
  return ids;
}

std::set<std::string> QemuCommand::ram_backends() const {
  std::set<std::string> ids = main_backends();
  for (Properties& device : options("device", "driver")) {
    if (device["driver"] == "pc-dimm") ids.insert(id_in(device["memdev"]));
  }
  return ids;
}

std::vector<preload::Block> QemuCommand::memory_blocks() const {
  return blocks_with(ram_backends());
}

std::vector<preload::Block> QemuCommand::blocks_with(const std::set<std::string>& ram) const {
  if (program_ == words_.size()) return {};
  std::vector<preload::Block> blocks;
  for (Properties& object : options("object", "qom-type")) {
    if (!object["qom-type"].starts_with("memory-backend-")) continue;
    blocks.push_back(
        {round_up(parse_qemu_size(object["size"], 1), kPageSize), ram.contains(object["id"])});
  }
  if (main_backends().empty()) {
    std::vector<std::string> sizes = values("m", "size", "size");
    if (sizes.empty()) sizes = machine_values("memory.size");
    const uint64_t bytes = sizes.empty() ? 0 : parse_qemu_size(sizes.back(), kMiB);
    blocks.push_back({bytes == 0 ? kDefaultRamBytes : round_up(bytes, kRamAlignment), true});
  }
  return blocks;
}

uint64_t QemuCommand::ram_bytes() const { return preload::ram_bytes_of(memory_blocks()); }

uint64_t QemuCommand::dimm_bytes() const {
  return ram_bytes() - preload::ram_bytes_of(blocks_with(main_backends()));
}

uint64_t QemuCommand::anonymous_ram_bytes() const {
  uint64_t elsewhere = 0;
  const std::set<std::string> ram = ram_backends();
  for (Properties& object : options("object", "qom-type")) {
    const bool is_on_disk = object.contains("mem-path") && !is_on_tmpfs(object["mem-path"]);
    if (ram.contains(object["id"]) && (is_on_disk || is_on(object["hugetlb"])))
      elsewhere += round_up(parse_qemu_size(object["size"], 1), kPageSize);
  }
  const std::vector<size_t> paths = arguments_of("mem-path");
  if (!paths.empty() && !is_on_tmpfs(words_[paths.back()])) elsewhere += ram_bytes() - dimm_bytes();
  return ram_bytes() - std::min(ram_bytes(), elsewhere);
}

std::vector<std::pair<uint64_t, std::string>> QemuCommand::bound_blocks() const {
  std::vector<std::pair<uint64_t, std::string>> blocks;
  for (Properties& object : options("object", "qom-type")) {
    if (object["policy"] == "bind")
      blocks.emplace_back(parse_qemu_size(object["size"], 1), object["host-nodes"]);
  }
  return blocks;
}

uint64_t QemuCommand::max_ram_bytes() const {
  std::vector<std::string> sizes = values("m", "size", "maxmem");
  if (sizes.empty()) sizes = machine_values("memory.max-size");
  return sizes.empty() ? 0 : parse_qemu_size(sizes.back(), 1);
}

Result<std::vector<SwapDisk>> QemuCommand::swap_disks() const {
  std::vector<SwapDisk> disks;
  for (const size_t at : arguments_of("blockdev")) {
    Json node = Json::parse(words_[at], nullptr, false);
    const Json::json_pointer path("/server/path");
    if (!node.is_object() || node["driver"] != "nbd" || !node.contains(path) ||
        !node[path].is_string()) {
      continue;
    }
    const std::string socket = node[path];
    Properties name = parse_properties(node["export"].is_string() ? node["export"] : "", "");
    const Result<uint64_t> size = parse_size(name["size"]);
    const Result<uint64_t> quota = parse_size(name["quota"]);
    if (name.contains("tierswap") && size && quota) {
      disks.push_back({name["tierswap"], *size, *quota, socket, at});
    } else if (attach::is_swap_disk(socket)) {
      return fail(
          Code::invalid,
          fmt::format("take the XML for the swap disk at {} from `tierswap vm show --libvirt`",
                      socket));
    }
  }
  return disks;
}

void QemuCommand::complete_swap_disks(const std::vector<SwapDisk>& disks) {
  if (disks.empty()) return;
  std::vector<std::string> added{"-blockdev", attach::blocker_option(disks.front().socket)};
  for (const SwapDisk& disk : disks) {
    Json node = Json::parse(words_[disk.position]);
    node["server"]["path"] = disk.socket;
    node["export"] = attach::kHypervisorPrefix;  // The socket has only one.
    node["reconnect-delay"] = attach::kDiskReconnectSeconds;
    node["open-timeout"] = attach::kDiskReconnectSeconds;
    words_[disk.position] = node.dump();
    if (!is_incoming()) continue;
    const attach::GuardOptions guard = attach::guard_options(disk.socket, disk.position);
    added.insert(added.end(), {"-blockdev", guard.first});
    words_.insert(words_.end(), {"-blockdev", guard.last});
  }
  words_.insert(words_.begin() + static_cast<ptrdiff_t>(program_) + 1, added.begin(), added.end());
}

}  // namespace tierswap::launch
