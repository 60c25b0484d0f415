#include "host/daemon/hypervisor_group.h"

#include <grp.h>

#include "io/linux/fd.h"

namespace tierswap {

namespace fs = std::filesystem;

Result<HypervisorGroup> HypervisorGroup::named(const std::string& name) {
  HypervisorGroup found;
  if (name.empty()) return found;
  const group* entry = ::getgrnam(name.c_str());
  if (entry == nullptr) return fail(Code::not_found, "`guest_group`: there is no group " + name);
  found.id_ = entry->gr_gid;
  return found;
}

Result<> HypervisorGroup::share(const fs::path& file, fs::perms permissions) const {
  if (!id_) return {};
  const std::string what = "cannot give " + file.string() + " to `guest_group`";
  if (::chown(file.c_str(), -1, *id_) != 0) return fail_errno(what);
  std::error_code error;
  const fs::perms kept = fs::status(file, error).permissions() & ~fs::perms::group_write;
  if (!error) fs::permissions(file, kept | permissions, error);
  if (error) return fail_errno(what, error.value());
  return {};
}

}  // namespace tierswap
