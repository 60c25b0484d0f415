// A plugin for QEMU's emulator that writes a trace of a whole VM, by guest-physical page. It sees
// the loads, stores and instruction fetches of the guest's kernel and programs, but neither DMA nor
// page-table walks. workloads/programs/record-vm runs it, on a guest with one processor.
//
//   -plugin libvm-recorder.so,ram=FILE,begin=FILE,output=FILE,accesses=N
//
// `ram` is the file that backs the guest's RAM. Until the file `begin` exists, the guest runs at
// the emulator's full speed. The plugin ends QEMU after `accesses` lines. The trace's time is the
// instructions executed, at a native speed, plus the real time for which the processor was halted.
#include <err.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <map>
#include <span>
#include <string>
#include <vector>

// Version 1 of the plugin interface, which QEMU 7.2 has. Debian 12 does not package its header.
extern "C" {
using PluginId = uint64_t;
using MemoryInfo = uint32_t;
struct Block;
struct Instruction;
struct HardwareAddress;
void qemu_plugin_reset(PluginId, void (*)(PluginId));
void qemu_plugin_register_vcpu_idle_cb(PluginId, void (*)(PluginId, unsigned));
void qemu_plugin_register_vcpu_resume_cb(PluginId, void (*)(PluginId, unsigned));
void qemu_plugin_register_vcpu_tb_trans_cb(PluginId, void (*)(PluginId, Block*));
void qemu_plugin_register_vcpu_tb_exec_cb(Block*, void (*)(unsigned, void*), int flags, void*);
void qemu_plugin_register_vcpu_mem_cb(Instruction*, void (*)(unsigned, MemoryInfo, uint64_t, void*),
                                      int flags, int kinds, void*);
size_t qemu_plugin_tb_n_insns(const Block*);
Instruction* qemu_plugin_tb_get_insn(const Block*, size_t);
void* qemu_plugin_insn_haddr(const Instruction*);
bool qemu_plugin_mem_is_store(MemoryInfo);
HardwareAddress* qemu_plugin_get_hwaddr(MemoryInfo, uint64_t);
bool qemu_plugin_hwaddr_is_io(const HardwareAddress*);
uint64_t qemu_plugin_hwaddr_phys_addr(const HardwareAddress*);
}

namespace {

using Clock = std::chrono::steady_clock;

constexpr int kNoRegisters = 0;
constexpr int kLoadsAndStores = 3;
constexpr uint64_t kPageBytes = 4096;
constexpr uint64_t kWindow = 16384;  // A page is logged once for each kind of use in so many lines.
constexpr uint64_t kInstructionsPerUs = 4000;
constexpr uint64_t kTimeStepUs = 10;
// Translating an address is most of the cost, so a repeated virtual page is skipped for so many
// instructions. That is far less than a time slice, after which it may be another process's page.
constexpr uint64_t kInstructionsBetweenTranslations = 8192;

struct LastLogged {
  uint64_t use = 0;
  uint64_t write = 0;
};

struct Translated {
  uint64_t page_and_kind = 0;
  uint64_t until = 0;
};

struct Recording {
  std::string begin_file;
  std::ofstream output;
  uint64_t lines_wanted = 0;
  uintptr_t ram = 0;
  std::string ram_file;
  std::vector<LastLogged> pages;
  std::array<Translated, 512> translated;
  uint64_t lines = 0;
  uint64_t instructions = 0;
  Clock::duration halted{};
  Clock::time_point halted_at;
};

Recording& recording() {
  static Recording only;
  return only;
}

void log(uint64_t page, bool writes) {
  Recording& it = recording();
  if (page >= it.pages.size()) return;
  LastLogged& last = it.pages[page];
  const uint64_t line = writes ? last.write : last.use;
  if (line != 0 && it.lines - line < kWindow) return;
  last.use = ++it.lines;
  if (writes) last.write = it.lines;
  const uint64_t us =
      it.instructions / kInstructionsPerUs + it.halted / std::chrono::microseconds(1);
  it.output << us - us % kTimeStepUs << (writes ? ",W," : ",R,") << page << '\n';
  if (it.lines < it.lines_wanted) return;
  if (!it.output.flush()) err(EXIT_FAILURE, "cannot write the trace");
  _exit(EXIT_SUCCESS);
}

void on_access(unsigned /*processor*/, MemoryInfo info, uint64_t address, void* /*unused*/) {
  Recording& it = recording();
  const bool writes = qemu_plugin_mem_is_store(info);
  const uint64_t key = address / kPageBytes * 2 + (writes ? 1 : 0);
  Translated& known = it.translated[key % it.translated.size()];
  if (known.page_and_kind == key && it.instructions < known.until) return;
  known = {key, it.instructions + kInstructionsBetweenTranslations};
  const HardwareAddress* physical = qemu_plugin_get_hwaddr(info, address);
  if (physical != nullptr && !qemu_plugin_hwaddr_is_io(physical))
    log(qemu_plugin_hwaddr_phys_addr(physical) / kPageBytes, writes);
}

// What a block's callback is handed in place of a pointer.
struct Code {
  uint32_t page;
  uint32_t instructions;
};

void on_execution(unsigned /*processor*/, void* packed) {
  const auto code = std::bit_cast<Code>(packed);
  recording().instructions += code.instructions;
  log(code.page, false);
}

void instrument(PluginId /*plugin*/, Block* block) {
  const size_t count = qemu_plugin_tb_n_insns(block);
  const auto start =
      std::bit_cast<uintptr_t>(qemu_plugin_insn_haddr(qemu_plugin_tb_get_insn(block, 0)));
  const uint64_t page = std::min<uint64_t>((start - recording().ram) / kPageBytes, UINT32_MAX);
  const Code code{static_cast<uint32_t>(page), static_cast<uint32_t>(count)};
  qemu_plugin_register_vcpu_tb_exec_cb(block, on_execution, kNoRegisters,
                                       std::bit_cast<void*>(code));
  for (size_t index = 0; index < count; ++index) {
    qemu_plugin_register_vcpu_mem_cb(qemu_plugin_tb_get_insn(block, index), on_access, kNoRegisters,
                                     kLoadsAndStores, nullptr);
  }
}

uintptr_t address_of_mapping(const std::string& file) {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.ends_with(file)) return std::stoull(line, nullptr, 16);
  }
  errx(EXIT_FAILURE, "QEMU has not mapped %s", file.c_str());
}

void begin(PluginId plugin) {
  Recording& it = recording();
  it.ram = address_of_mapping(it.ram_file);
  it.pages.resize(std::filesystem::file_size(it.ram_file) / kPageBytes);
  it.halted_at = Clock::now();
  qemu_plugin_register_vcpu_tb_trans_cb(plugin, instrument);
  qemu_plugin_register_vcpu_idle_cb(plugin, [](auto...) { recording().halted_at = Clock::now(); });
  qemu_plugin_register_vcpu_resume_cb(
      plugin, [](auto...) { recording().halted += Clock::now() - recording().halted_at; });
}

// A reset drops all translated code, so that every block is instrumented from then on.
void await_beginning(PluginId plugin, unsigned /*processor*/) {
  if (std::filesystem::exists(recording().begin_file)) qemu_plugin_reset(plugin, begin);
}

}  // namespace

extern "C" {

int qemu_plugin_version = 1;

int qemu_plugin_install(PluginId plugin, const void* /*machine*/, int count, char** arguments) {
  std::map<std::string, std::string> options;
  for (const std::string argument : std::span(arguments, count)) {
    const size_t sign = argument.find('=');
    options[argument.substr(0, sign)] = argument.substr(sign + 1);
  }
  Recording& it = recording();
  it.ram_file = options.at("ram");
  it.begin_file = options.at("begin");
  it.lines_wanted = std::stoull(options.at("accesses"));
  it.output.open(options.at("output"));
  qemu_plugin_register_vcpu_idle_cb(plugin, await_beginning);
  return 0;
}
}
