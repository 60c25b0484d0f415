// What a scheduler has set for guests before they start, by their UUIDs: limits, or that they are
// not to be paged. It belongs to the control loop.
//
// Each preset is a synced file, so it outlasts a reboot. They are read once, as the daemon starts,
// so that no guest's start waits for the drive. One that cannot be read is an error, and not
// absent, since it may have opted its guest out.
#pragma once

#include <filesystem>
#include <map>

#include "base/result.h"
#include "format/messages.pb.h"
#include "io/signal.h"

namespace tierswap {

inline constexpr const char* kWhyOptedOutIsUnpaged = "a preset has opted it out";

class GuestPresets {
 public:
  GuestPresets(Loop& loop, std::filesystem::path folder);

  // `not_found` if it has none. The UUID may be in either case, or be no UUID at all.
  Result<pb::GuestPreset> find(const std::string& uuid) const;
  Result<std::vector<std::string>> uuids() const;
  // Replaces or removes one, durably. Changes take effect in the order of the calls.
  Task<Result<>> set(std::string uuid, std::optional<pb::GuestPreset> preset);

 private:
  Loop& loop_;
  std::filesystem::path folder_;
  Result<> is_listed_;
  std::map<std::string, Result<pb::GuestPreset>> presets_;
  uint64_t changes_begun_ = 0;
  uint64_t changes_ended_ = 0;
  Signal change_ended_;
};

}  // namespace tierswap
