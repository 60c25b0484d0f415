// What a daemon asks of the operating system.
//
// Daemons are crash-only: no acknowledged page depends on an orderly exit, so SIGTERM ends them as
// SIGKILL does, and every start takes the one, well-worn path of recovery.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "io/loop.h"

namespace tierswap {

// Replaces this process's program. Returns only on failure.
Result<> exec_program(std::vector<std::string> command);

void raise_file_limit();

// Many guests wait for one daemon, so it runs ahead of them where that is permitted.
void raise_priority(int nice);
inline constexpr int kHostNice = -10;
inline constexpr int kPoolNodeNice = -20;  // Where it shares a machine with hosts, all wait for it.

// Keeps a process that others need for freeing memory from waiting for memory itself, as far as it
// is permitted.
void shield_from_memory_pressure();

// For systemd, if it is listening.
void announce_ready(const std::string& name);
Task<> feed_watchdog(Loop& loop);

// The folder of the running program, which the project's other programs are installed beside.
std::filesystem::path program_folder();

}  // namespace tierswap
