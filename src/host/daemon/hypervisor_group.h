// The group of a host's hypervisors, which is given the files that they need and no others. The
// daemon's other files in the socket folder stay private, and the group cannot list the folder.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "base/result.h"

namespace tierswap {

class HypervisorGroup {
 public:
  static constexpr auto kReadWrite =
      std::filesystem::perms::group_read | std::filesystem::perms::group_write;

  // With an empty name, nothing is ever shared.
  static Result<HypervisorGroup> named(const std::string& name);

  // Makes it the file's group, and adds the permissions. It may write only if they say so.
  Result<> share(const std::filesystem::path& file, std::filesystem::perms permissions) const;

 private:
  std::optional<gid_t> id_;
};

}  // namespace tierswap
