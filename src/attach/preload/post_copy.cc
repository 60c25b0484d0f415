#include "attach/preload/post_copy.h"

#include <utility>
#include <vector>

#include "attach/preload/qemu_commands.h"
#include "attach/preload/qemu_error.h"
#include "attach/preload/qemu_value.h"

namespace tierswap::preload {
namespace {

QmpHandler own_set_capabilities;
bool trusts_source;

// The state of each that is to be turned on.
std::vector<QemuValue> requests_for_post_copy(QemuValue arguments) {
  std::vector<QemuValue> states;
  for (const auto& [key, request] : arguments["capabilities"].members()) {
    if (request["capability"].text().starts_with("postcopy-") && request["state"].text() == "on")
      states.push_back(request["state"]);
  }
  return states;
}

// QEMU tries for a userfaultfd only while it awaits its guest, and the filter denies it one. So its
// own answer tells a target from a source. The command returns no value.
void set_capabilities(void* arguments, void** answer, void** error) {
  const std::vector<QemuValue> requests = requests_for_post_copy(QemuValue(arguments));
  if (!requests.empty() && !trusts_source) own_set_capabilities(arguments, answer, error);
  if (*error != nullptr) {
    return set_qemu_error(
        error,
        "tierswap: this guest's source could switch to post-copy, which paged RAM "
        "cannot do. Migrate it without, or opt it out with `tierswap vm preset`: ");
  }
  for (const QemuValue state : requests) state.switch_off();
  own_set_capabilities(arguments, answer, error);
}

void refuse_switch(void* /*arguments*/, void** /*answer*/, void** error) {
  set_qemu_error(error,
                 "tierswap: a paged guest cannot switch to post-copy. It runs on, and its "
                 "migration continues as a pre-copy");
}

}  // namespace

void turn_post_copy_into_pre_copy(bool source_never_switches) {
  QmpHandler* set = find_qmp_handler("migrate-set-capabilities");
  QmpHandler* start = find_qmp_handler("migrate-start-postcopy");
  if (set == nullptr || start == nullptr) return;
  trusts_source = source_never_switches;
  own_set_capabilities = std::exchange(*set, set_capabilities);
  *start = refuse_switch;
}

}  // namespace tierswap::preload
