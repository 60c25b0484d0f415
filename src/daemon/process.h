// What a daemon asks of the operating system.
//
// Daemons are crash-only: no acknowledged page depends on an orderly exit, so SIGTERM ends them as
// SIGKILL does, and every start takes the same path, which is recovery.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "io/loop.h"

namespace tierswap {

// Replaces this process's program. Returns only on failure. By default, the command's first word
// names the file.
Result<> exec_program(std::vector<std::string> command, std::string file = {});

// Runs a program of PATH, and waits for it. Fails unless it exits with 0.
Result<> run_program(std::vector<std::string> command);

// A core dump would put keys, a host's secret and plaintext pages on a disk. A limit on its size
// does not bind a program that collects dumps, so this forbids them. It lasts until an exec.
void forbid_core_dumps();

// Raises the soft limit on open files to the hard limit.
void raise_file_limit();

// Many guests wait for one daemon, so it runs ahead of them where that is permitted.
void raise_priority(int nice);

// Guests need the host daemon in order to free memory, so it must not wait for memory itself. Where
// permitted, this locks its memory, exempts it from the OOM killer, and sets PR_SET_IO_FLUSHER.
void shield_from_memory_pressure();

// These notify systemd, and do no harm without it. The watchdog is fed from the event loop, so a
// loop that hangs is restarted. It is not fed until `other_loop_turns` has ended, if that is given.
void announce_ready(const std::string& name);
Task<> feed_watchdog(Loop& loop, std::function<Future<>()> other_loop_turns = {});
// Returns once systemd knows that the end of the service's former main process is no failure.
void become_main_process();

// Forks, and returns only in the child, so call it before any thread starts. The parent exits with
// success at announce_ready(), or with failure if the child ends first.
Result<> detach_once_ready();

// The folder of the running program, which the project's other programs are installed beside.
std::filesystem::path program_folder();

// Beside the program in a build folder, or where the package puts it. The dynamic linker would only
// warn of a library that it cannot read, and run the program without it.
Result<std::filesystem::path> find_library_to_preload(const std::string& name);

}  // namespace tierswap
