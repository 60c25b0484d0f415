#include "host/daemon/guest_presets.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <fstream>
#include <ranges>
#include <sstream>

#include "api/resources.h"
#include "base/deferred.h"
#include "daemon/files.h"
#include "format/checksum.h"
#include "host/daemon/tuning.h"
#include "io/linux/folder.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

// A file begins with this, or an emptied one would pass for a preset that sets nothing.
std::string header_for(ByteView message) { return fmt::format("{:016x}", checksum(message)); }

Result<pb::GuestPreset> read_preset(const fs::path& file) {
  std::ostringstream contents;
  contents << std::ifstream(file, std::ios::binary).rdbuf();
  const std::string text = std::move(contents).str();
  const std::string message = text.substr(std::min(text.size(), header_for({}).size()));
  pb::GuestPreset preset;
  if (text.starts_with(header_for(message)) && preset.ParseFromString(message)) return preset;
  return fail(Code::io, fmt::format("the preset in {} cannot be read; set it again or clear it, "
                                    "with `tierswap vm preset`",
                                    file.string()));
}

Result<> store(const fs::path& file, const std::optional<pb::GuestPreset>& preset) {
  if (preset) {
    const std::string message = preset->SerializeAsString();
    const Result<> written = write_file(file, header_for(message) + message);
    if (!written) return written;
  } else if (::unlink(file.c_str()) != 0 && errno != ENOENT) {
    return fail_errno("cannot remove " + file.string());
  }
  // The folder of presets may be new.
  for (const fs::path& folder : {file.parent_path(), file.parent_path().parent_path()}) {
    const Fd opened(::open(folder.c_str(), O_RDONLY | O_CLOEXEC));
    if (opened ? ::fsync(opened.get()) != 0 : errno != ENOENT)
      return fail_errno("cannot sync " + folder.string());
  }
  return {};
}

}  // namespace

GuestPresets::GuestPresets(Loop& loop, fs::path folder)
    : loop_(loop), folder_(std::move(folder)), change_ended_(loop) {
  const Result<std::vector<fs::path>> files = list_folder(folder_);
  if (!files && !failed_with(files, Code::not_found))
    is_listed_ = fail(Code::io, files.error().message + "; mend that, and reload the host daemon");
  for (const fs::path& file : files.value_or(std::vector<fs::path>())) {
    if (const auto uuid = api::parse_uuid(file.filename())) presets_[*uuid] = read_preset(file);
  }
}

Result<pb::GuestPreset> GuestPresets::find(const std::string& uuid) const {
  const auto found = presets_.find(api::parse_uuid(uuid).value_or(""));
  if (found != presets_.end()) return found->second;
  return is_listed_ ? fail(Code::not_found, "this host has no preset for " + uuid)
                    : fail(is_listed_);
}

Result<std::vector<std::string>> GuestPresets::uuids() const {
  if (!is_listed_) return fail(is_listed_);
  const auto all = presets_ | std::views::keys;
  return std::vector(all.begin(), all.end());
}

Task<Result<>> GuestPresets::set(std::string uuid, std::optional<pb::GuestPreset> preset) {
  for (const uint64_t turn = changes_begun_++; changes_ended_ < turn;)
    co_await change_ended_.wait();
  const Deferred pass_turn([this] {
    ++changes_ended_;
    change_ended_.notify();
  });
  if (preset && !presets_.contains(uuid) && presets_.size() >= tuning::kMaxPresets) {
    co_return fail(Code::no_space,
                   fmt::format("this host has {} presets; clear some first", presets_.size()));
  }
  const auto stored = std::make_shared<Result<>>();
  co_await loop_.offload(
      [stored, file = folder_ / uuid, preset] { *stored = store(file, preset); });
  if (!*stored) co_return *stored;
  presets_.erase(uuid);
  if (preset) presets_.emplace(uuid, *preset);
  co_return {};
}

}  // namespace tierswap
