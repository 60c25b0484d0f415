// Lets a daemon that is about to be replaced end at once, however much memory it has. The kernel
// frees a process's memory before its locks and sockets, and guests wait meanwhile (journal/2931).
// So the successor first asks for a *keeper*: a process that shares the daemon's memory, has none
// of its files, and only waits for its end. The memory is then freed when the keeper exits.
//
// Nothing but time depends on it. The successor kills the daemon whether or not it has answered.
#pragma once

#include <filesystem>

#include "io/linux/linux_loop.h"

namespace tierswap {

// For a daemon that holds the lock of this runtime folder.
Task<> offer_memory_keeper(LinuxLoop& loop, std::filesystem::path runtime);

// For its successor. It blocks until there is a keeper, or for a moment at most.
void ask_for_memory_keeper(const std::filesystem::path& runtime);

}  // namespace tierswap
