#include "attach/preload/former_processor.h"

#include <cstdlib>
#include <utility>

#include "attach/preload/qemu_commands.h"
#include "attach/preload/qemu_value.h"
#include "attach/preload_env.h"

namespace tierswap::preload {
namespace {

QmpHandler own_get_property;

// libvirt passes over a feature whose name it does not know.
void get_property(void* arguments, void** answer, void** error) {
  own_get_property(arguments, answer, error);
  if (QemuValue(arguments)["property"].text() != "unavailable-features") return;
  for (const auto& [key, feature] : QemuValue(*answer).members()) {
    if (feature.text() == std::getenv(kWithheldFeature))
      feature.set_text(feature.text() + " (withheld by tierswap)");
  }
}

}  // namespace

void leave_out_withheld_feature() {
  static bool is_done = false;
  if (std::exchange(is_done, true) || std::getenv(kWithheldFeature) == nullptr) return;
  if (QmpHandler* handler = find_qmp_handler("qom-get"))
    own_get_property = std::exchange(*handler, get_property);
}

}  // namespace tierswap::preload
