// Tells one connection from another.
#pragma once

#include <sys/stat.h>

namespace tierswap::preload {

// Unlike its descriptor, this is not given to the next connection.
inline ino_t identity_of(int socket) {
  struct stat about{};
  return ::fstat(socket, &about) == 0 ? about.st_ino : 0;
}

}  // namespace tierswap::preload
