// How a migration's source learns that the RAM at the other end of its connection is all zeros. A
// target's RAM may be a file with earlier contents, and a saved stream may be loaded into one.
//
// With the capability `return-path`, QEMU sends a ping before any page, and ignores the value in
// the pong. A target's library puts its own value there if it has checked the RAM. Any other target
// echoes the ping, and within TLS neither is seen. Any thread may call these.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <string_view>

namespace tierswap::preload {

// At the target: what to send instead of that message, if anything. It is as long.
std::optional<std::string_view> replace_pong(const msghdr& message, bool (*is_ram_blank)());

// At the source: for each message that QEMU is about to send, or has received.
bool is_ping(const msghdr& message);
void note_received(int socket, const msghdr& message, ssize_t bytes);

// Call it once the ping has been sent. It is false too if the target is late or has hung up.
bool await_word_of_blank_ram(int socket);

}  // namespace tierswap::preload
