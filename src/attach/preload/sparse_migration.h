// Has QEMU's migrations leave out blank pages, if the target has zeros there: see
// attach/blank_pages.h and blank_target.h. QEMU would read each of them at both ends, and each such
// read is a page for a daemon to install and discard.
//
// It uses the calls that serve virtio-balloon's free page hints. A QEMU that does not export all
// that it needs sends every page.
#pragma once

#include <sys/socket.h>

namespace tierswap::preload {

// Call it once, on QEMU's main thread.
void make_migrations_sparse();

// It is sendmsg(), but for the ping and the pong with which a migration begins.
ssize_t send_and_greet(int socket, const msghdr& message, int flags);

}  // namespace tierswap::preload
