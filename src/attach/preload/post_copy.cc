#include "attach/preload/post_copy.h"

#include <cstddef>
#include <string_view>
#include <utility>
#include <vector>

#include "attach/preload/qemu_error.h"

namespace qemu {

// The start of any value of the monitor's protocol.
struct Value {
  int type;
};
using Handler = void (*)(Value* arguments, Value** answer, void** error);

// The start of a QmpCommand.
struct Command {
  const char* name;
  Handler handler;
};

#pragma GCC visibility push(default)
extern "C" {
[[gnu::weak]] extern char qmp_commands;
[[gnu::weak]] Command* qmp_find_command(const void* commands, const char* name);
[[gnu::weak]] Value* qdict_get_qlist(Value* object, const char* key);
[[gnu::weak]] const char* qdict_get_try_str(Value* object, const char* key);
[[gnu::weak]] bool qdict_get_try_bool(Value* object, const char* key, bool otherwise);
[[gnu::weak]] void qdict_put_bool(Value* object, const char* key, bool value);
[[gnu::weak]] size_t qlist_size(Value* list);
[[gnu::weak]] Value* qlist_pop(Value* list);
[[gnu::weak]] void qlist_append_obj(Value* list, Value* element);
[[gnu::weak]] void error_prepend(void** error, const char* format, ...);
}
#pragma GCC visibility pop

}  // namespace qemu

namespace tierswap::preload {
namespace {

using namespace qemu;

Handler own_set_capabilities;
bool trusts_source;

// The list is rotated once, since QEMU exports no way to walk it.
std::vector<Value*> requests_for_post_copy(Value* arguments) {
  std::vector<Value*> requests;
  Value* list = qdict_get_qlist(arguments, "capabilities");
  for (size_t left = list == nullptr ? 0 : qlist_size(list); left > 0; --left) {
    Value* request = qlist_pop(list);
    qlist_append_obj(list, request);
    const bool is_object = request->type == arguments->type;
    const char* name = is_object ? qdict_get_try_str(request, "capability") : nullptr;
    if (name != nullptr && std::string_view(name).starts_with("postcopy-") &&
        qdict_get_try_bool(request, "state", false)) {
      requests.push_back(request);
    }
  }
  return requests;
}

// QEMU tries for a userfaultfd only while it awaits its guest, and the filter denies it one. So its
// own answer tells a target from a source. The command returns no value.
void set_capabilities(Value* arguments, Value** answer, void** error) {
  const std::vector<Value*> requests = requests_for_post_copy(arguments);
  if (!requests.empty() && !trusts_source) own_set_capabilities(arguments, answer, error);
  if (*error != nullptr) {
    return error_prepend(
        error,
        "tierswap: this guest's source could switch to post-copy, which paged RAM "
        "cannot do. Migrate it without, or opt it out with `tierswap vm preset`: ");
  }
  for (Value* request : requests) qdict_put_bool(request, "state", false);
  own_set_capabilities(arguments, answer, error);
}

void refuse_switch(Value* /*arguments*/, Value** /*answer*/, void** error) {
  set_qemu_error(error,
                 "tierswap: a paged guest cannot switch to post-copy. It runs on, and its "
                 "migration continues as a pre-copy");
}

}  // namespace

void turn_post_copy_into_pre_copy(bool source_never_switches) {
  if (qmp_find_command == nullptr) return;
  Command* set = qmp_find_command(&qmp_commands, "migrate-set-capabilities");
  Command* start = qmp_find_command(&qmp_commands, "migrate-start-postcopy");
  if (set == nullptr || start == nullptr) return;
  trusts_source = source_never_switches;
  own_set_capabilities = std::exchange(set->handler, set_capabilities);
  start->handler = refuse_switch;
}

}  // namespace tierswap::preload
