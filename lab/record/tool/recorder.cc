// tierswap-recorder: a Valgrind tool that sees every load, store and system-call buffer of a
// program, and writes the files "events" and "pages" into a folder. It is a program of its own,
// linked with Valgrind's core and no C library; `tierswap trace record` runs it.
extern "C" {
#include <pub_tool_basics.h>
}
#include <pub_tool_vki.h>  // It has a template, so it comes before the C headers that include it.
extern "C" {
#include <pub_tool_aspacemgr.h>
#include <pub_tool_libcassert.h>
#include <pub_tool_libcbase.h>
#include <pub_tool_libcfile.h>
#include <pub_tool_libcprint.h>
#include <pub_tool_libcproc.h>
#include <pub_tool_machine.h>
#include <pub_tool_tooliface.h>
#include <pub_tool_vkiscnums.h>
}

#include "record/event.h"

namespace tierswap {
namespace {

constexpr UWord kPageBytes = 4096;
constexpr UWord kDontNeed = 4;  // MADV_DONTNEED
constexpr UInt kSlots = 1 << 20;
constexpr UInt kBufferedEvents = 1 << 15;
constexpr UInt kSamples = 256;

// When a page was last logged, counted in events. A clash only logs a page once more.
struct Slot {
  UWord page;
  ULong logged;
  ULong written;
};

// A page drawn evenly from all that were written. It is copied just before it would be lost.
struct Sample {
  UWord page;
  bool copied;
};

const HChar* folder = ".";
ULong window = 0;
const HChar* begin_file = nullptr;  // An excerpt begins once this file exists.
ULong excerpt_events = 0;
ULong last_event = 0;  // Zero until the excerpt has begun.
bool is_child = false;
ULong instructions = 0;
ULong events = 0;
UInt pages_written = 0;
UInt seed = 1;
Slot slots[kSlots];
RecordedEvent buffer[kBufferedEvents];
Sample samples[kSamples];
char sampled[kSamples][kPageBytes];

// The file is open only for a moment, so the program cannot close or inherit it.
void append(const HChar* name, const void* bytes, Int size) {
  if (is_child) return;
  HChar path[4096];
  vgPlain_snprintf(path, sizeof path, "%s/%s", folder, name);
  const Int fd = vgPlain_fd_open(path, VKI_O_WRONLY | VKI_O_CREAT | VKI_O_APPEND, 0600);
  if (fd < 0 || vgPlain_write(fd, bytes, size) != size) {
    vgPlain_fmsg("cannot write %s\n", path);
    vgPlain_exit(1);
  }
  vgPlain_close(fd);
}

bool excerpt_begins() {
  struct vg_stat ignored{};
  return begin_file != nullptr && last_event == 0 &&
         !sr_isError(vgPlain_stat(begin_file, &ignored));
}

void log(UWord page, UInt count, UInt op) {
  buffer[events++ % kBufferedEvents] = {instructions, page, count, op};
  if (events % kBufferedEvents != 0) return;
  append("events", buffer, sizeof buffer);
  if (!excerpt_begins()) return;
  buffer[events++ % kBufferedEvents] = {instructions, 0, 0, 'B'};
  last_event = events + excerpt_events;
}

void copy_samples(UWord first, UWord count) {
  for (UInt index = 0; index < kSamples; ++index) {
    Sample& sample = samples[index];
    const Addr address = sample.page * kPageBytes;
    if (sample.copied || sample.page - first >= count) continue;
    if (!vgPlain_am_is_valid_for_client(address, kPageBytes, VKI_PROT_READ)) continue;
    vgPlain_memcpy(sampled[index], reinterpret_cast<void*>(address), kPageBytes);
    sample.copied = true;
  }
}

void finish(Int) {
  log(0, 0, 'F');  // Marks the time of the exit.
  append("events", buffer, static_cast<Int>(events % kBufferedEvents * sizeof(RecordedEvent)));
  copy_samples(0, ~0UL);
  for (UInt index = 0; index < kSamples; ++index) {
    if (samples[index].copied) append("pages", sampled[index], kPageBytes);
  }
}

void on_access(Addr address, UWord writes) {
  const UWord page = address / kPageBytes;
  Slot& slot = slots[page % kSlots];
  if (slot.page != page) slot = {page, 0, 0};
  const ULong last = writes ? slot.written : slot.logged;
  if (last != 0 && events - last < window) return;
  if (last_event != 0 && events >= last_event) {
    finish(0);
    vgPlain_exit(0);
  }
  log(page, 1, writes ? 'W' : 'R');
  slot.logged = events;
  if (!writes) return;
  if (slot.written == 0) {
    const UInt index =
        pages_written < kSamples ? pages_written : vgPlain_random(&seed) % pages_written;
    if (index < kSamples) samples[index] = {page, false};
    ++pages_written;
  }
  slot.written = events;
}

void on_buffer(Addr address, SizeT size, bool writes) {
  for (Addr at = address; at < address + size; at = (at | (kPageBytes - 1)) + 1) {
    on_access(at, writes);
  }
}

void on_free(Addr address, SizeT size) {
  const UWord first = (address + kPageBytes - 1) / kPageBytes;
  const UWord end = (address + size) / kPageBytes;
  if (end <= first) return;
  for (UWord page = first; page < end && page < first + kSlots; ++page) slots[page % kSlots] = {};
  log(first, end - first > ~0U ? ~0U : end - first, 'F');
}

void before_system_call(ThreadId, UInt number, UWord* arguments, UInt) {
  const bool drops = number == __NR_madvise && arguments[2] == kDontNeed;
  if (drops || number == __NR_munmap) {
    copy_samples(arguments[0] / kPageBytes, arguments[1] / kPageBytes + 1);
  }
  if (drops) on_free(arguments[0], arguments[1]);
}

void add_call(IRSB* block, IRExpr* address, bool writes, IRExpr* guard = nullptr) {
  IRDirty* call = unsafeIRDirty_0_N(0, "on_access",
                                    vgPlain_fnptr_to_fnentry(reinterpret_cast<void*>(on_access)),
                                    mkIRExprVec_2(address, mkIRExpr_HWord(writes)));
  if (guard != nullptr) call->guard = guard;
  addStmtToIRSB(block, IRStmt_Dirty(call));
}

void add_instruction_count(IRSB* block, ULong count) {
  IRExpr* counter = mkIRExpr_HWord(reinterpret_cast<HWord>(&instructions));
  const IRTemp before = newIRTemp(block->tyenv, Ity_I64);
  const IRTemp after = newIRTemp(block->tyenv, Ity_I64);
  IRExpr* sum = IRExpr_Binop(Iop_Add64, IRExpr_RdTmp(before), IRExpr_Const(IRConst_U64(count)));
  addStmtToIRSB(block, IRStmt_WrTmp(before, IRExpr_Load(Iend_LE, Ity_I64, counter)));
  addStmtToIRSB(block, IRStmt_WrTmp(after, sum));
  addStmtToIRSB(block, IRStmt_Store(Iend_LE, counter, IRExpr_RdTmp(after)));
}

void watch(IRSB* block, const IRStmt& statement) {
  const auto& is = statement.Ist;
  if (statement.tag == Ist_WrTmp && is.WrTmp.data->tag == Iex_Load) {
    add_call(block, is.WrTmp.data->Iex.Load.addr, false);
  } else if (statement.tag == Ist_Store) {
    add_call(block, is.Store.addr, true);
  } else if (statement.tag == Ist_LoadG) {
    add_call(block, is.LoadG.details->addr, false, is.LoadG.details->guard);
  } else if (statement.tag == Ist_StoreG) {
    add_call(block, is.StoreG.details->addr, true, is.StoreG.details->guard);
  } else if (statement.tag == Ist_CAS) {
    add_call(block, is.CAS.details->addr, true);
  } else if (statement.tag == Ist_Dirty && is.Dirty.details->mFx != Ifx_None) {
    add_call(block, is.Dirty.details->mAddr, is.Dirty.details->mFx != Ifx_Read);
  }
}

IRSB* instrument(VgCallbackClosure*, IRSB* original, const VexGuestLayout*, const VexGuestExtents*,
                 const VexArchInfo*, IRType, IRType) {
  IRSB* block = deepCopyIRSBExceptStmts(original);
  ULong uncounted = 0;
  for (Int index = 0; index < original->stmts_used; ++index) {
    IRStmt* statement = original->stmts[index];
    if (statement->tag == Ist_IMark) ++uncounted;
    if (statement->tag == Ist_Exit && uncounted > 0) {
      add_instruction_count(block, uncounted);
      uncounted = 0;
    }
    watch(block, *statement);
    addStmtToIRSB(block, statement);
  }
  add_instruction_count(block, uncounted);
  return block;
}

Bool take_option(const HChar* option) {
  if (vgPlain_strncmp(option, "--folder=", 9) == 0) {
    folder = option + 9;
  } else if (vgPlain_strncmp(option, "--window=", 9) == 0) {
    window = vgPlain_strtoull10(option + 9, nullptr);
  } else if (vgPlain_strncmp(option, "--begin-when=", 13) == 0) {
    begin_file = option + 13;
  } else if (vgPlain_strncmp(option, "--accesses=", 11) == 0) {
    excerpt_events = vgPlain_strtoull10(option + 11, nullptr);
  } else {
    return False;
  }
  return True;
}

void start() {
  vgPlain_details_name("tierswap-recorder");
  vgPlain_details_description("records the pages that a program uses");
  vgPlain_details_copyright_author("");
  vgPlain_details_bug_reports_to("the tierswap project");
  vgPlain_basic_tool_funcs([] {}, instrument, finish);
  vgPlain_needs_command_line_options(take_option, [] {}, [] {});
  vgPlain_needs_syscall_wrapper(before_system_call, [](ThreadId, UInt, UWord*, UInt, SysRes) {});
  vgPlain_track_pre_mem_read([](CorePart, ThreadId, const HChar*, Addr address, SizeT size) {
    on_buffer(address, size, false);
  });
  vgPlain_track_post_mem_write(
      [](CorePart, ThreadId, Addr address, SizeT size) { on_buffer(address, size, true); });
  vgPlain_track_copy_mem_remap([](Addr, Addr to, SizeT size) { on_buffer(to, size, true); });
  vgPlain_track_die_mem_munmap(on_free);
  vgPlain_track_die_mem_brk(on_free);
  vgPlain_atfork(nullptr, nullptr, [](ThreadId) { is_child = true; });
}

}  // namespace
}  // namespace tierswap

extern "C" {
VG_DETERMINE_INTERFACE_VERSION(tierswap::start)
}
