#include "io/linux/witness_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <array>
#include <atomic>
#include <fstream>

#include "io/linux/fd.h"

namespace tierswap {
namespace {

using BootId = std::array<char, 36>;

// A mark is written to the spare slot, and then one store makes that slot current.
struct Note {
  enum Slot : uint32_t { none, first, second };

  BootId boot;
  std::atomic<Slot> current;
  std::array<DiskMark, 2> marks;
};

class WitnessFile final : public Witness {
 public:
  WitnessFile(Note& note, const BootId& boot) : note_(note) {
    if (note_.boot == boot) return;
    note_.current = Note::none;
    note_.boot = boot;
  }
  ~WitnessFile() override { ::munmap(&note_, sizeof note_); }

  std::optional<DiskMark> read() const override {
    const Note::Slot slot = note_.current;
    if (slot != Note::first && slot != Note::second) return std::nullopt;
    return note_.marks[slot - Note::first];
  }

  void write(DiskMark mark) override {
    const Note::Slot spare = note_.current == Note::first ? Note::second : Note::first;
    note_.marks[spare - Note::first] = mark;
    note_.current = spare;
  }

  void erase() override { note_.current = Note::none; }

 private:
  Note& note_;
};

}  // namespace

Result<std::unique_ptr<Witness>> open_witness_file(const std::filesystem::path& path) {
  BootId boot{};
  if (!std::ifstream("/proc/sys/kernel/random/boot_id").read(boot.data(), boot.size())) {
    return fail(Code::io, "cannot read the kernel's boot id; mount /proc");
  }
  std::error_code left_to_open;
  std::filesystem::create_directories(path.parent_path(), left_to_open);
  const Fd file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file) return fail_errno("cannot open " + path.native());
  // Allocated now, or a full disk would be a SIGBUS at the first commit.
  if (const int error = ::posix_fallocate(file.get(), 0, sizeof(Note))) {
    return fail_errno("cannot write " + path.native(), error);
  }
  void* note = ::mmap(nullptr, sizeof(Note), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (note == MAP_FAILED) return fail_errno("cannot map " + path.native());
  return std::make_unique<WitnessFile>(*static_cast<Note*>(note), boot);
}

}  // namespace tierswap
