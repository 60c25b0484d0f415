#include "host/pager/kept_ram.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <tuple>

#include "attach/memfd.h"
#include "attach/protocol.h"

namespace tierswap {

bool is_in_live_update(const ClientProcess& process) {
  std::ifstream variables(fmt::format("/proc/{}/environ", process.id));
  for (std::string variable; std::getline(variables, variable, '\0');) {
    if (variable.starts_with("QEMU_CPR_EXEC_STATE=")) return process.may_be_alive();
  }
  return false;
}

Result<Fd> copy_of_notes(const char* name, std::span<const char> notes) {
  Result<Fd> file = create_memfd(name, notes.size());
  for (size_t at = 0; file && at < notes.size(); at += kPageSize) {
    const std::span<const char> page = notes.subspan(at, kPageSize);
    if (std::ranges::any_of(page, std::identity()) &&
        ::pwrite(file->get(), page.data(), kPageSize, static_cast<off_t>(at)) != std::ssize(page))
      return fail_errno("cannot copy a guest's notes");
  }
  return file;
}

void KeptRam::send_to(const Fd& socket) const {
  std::ignore =
      attach::send_hello(socket, {}, {ram->file().get(), pager_state.get(), versions.get()});
}

}  // namespace tierswap
