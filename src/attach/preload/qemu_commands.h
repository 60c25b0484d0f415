// Finds the handlers of QEMU's monitors, so that the library can put its own in their place. It is
// for QEMU's main thread, once that has entered its main loop.
//
// No QEMU exports both tables, and one without modules exports neither. So they are recognised by
// their shape among the program's variables, in every QEMU alike.
#pragma once

#include <string_view>

namespace tierswap::preload {

// `arguments` is a QemuValue.
using QmpHandler = void (*)(void* arguments, void** answer, void** error);
using HmpHandler = void (*)(void* monitor, void* arguments);

// Null if the program has no such command.
QmpHandler* find_qmp_handler(std::string_view command);
HmpHandler* find_hmp_handler(std::string_view command);

}  // namespace tierswap::preload
