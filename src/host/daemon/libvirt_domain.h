// What libvirt knows of a domain that it is starting, and tells neither QEMU nor its launcher.
#pragma once

#include <string>

#include "host/swap/client_process.h"

namespace tierswap {

// Whether libvirt will accept the domain's processor without a feature that it has asked for. False
// if that cannot be read. It blocks, and any thread may call it.
bool accepts_fewer_cpu_features(const std::string& domain, const ClientProcess& launcher);

}  // namespace tierswap
