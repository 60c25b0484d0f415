// Keeps descriptors 0 to 2 from being given to a process's own files.
#pragma once

#include <err.h>
#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <initializer_list>

namespace tierswap {

// Opens /dev/null as each of the three standard streams that is closed. Otherwise the next files to
// be opened, such as a guest's RAM, would get their numbers and their output. Call it first in
// main(), or as a preloaded library loads. It ends the process if it fails.
inline void reserve_standard_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(stream, F_GETFD) < 0 && ::open("/dev/null", O_RDWR) != stream)
      ::err(EXIT_FAILURE, "a standard stream is closed, and /dev/null cannot take its place");
  }
}

}  // namespace tierswap
