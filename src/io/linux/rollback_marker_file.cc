#include "io/linux/rollback_marker_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>
#include <atomic>
#include <fstream>
#include <random>

#include "io/linux/fd.h"
#include "io/linux/folder.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

constexpr auto kSharedMemory = "/dev/shm";
constexpr std::string_view kPrefix = "tierswap-witness-";
// A younger note may belong to a process that has yet to write its file.
constexpr std::chrono::hours kLeastAgeToRemove{1};

// A mark is written to the spare slot, and then one store makes that slot current.
struct Note {
  enum Slot : uint32_t { none, first, second };

  std::atomic<Slot> current;
  std::array<CommitCounter, 2> counters;
  std::array<char, 4000> named_in;  // The path of the file that names this note.
  RollbackMarker::UnrecordedSlots unrecorded;
  std::array<char, 2048> unused;  // By any but release 0.1.0.
  uint64_t last_logged_batch;
};

// A note outlives an upgrade, and has no version. With another size it would be refused,
// and with another layout misread. Anything new needs an object of its own.
static_assert(offsetof(CommitCounter, disk_nonce) == 48 && offsetof(Note, named_in) == 120 &&
              offsetof(Note, unused) == 8200 && sizeof(Note) == 10256);

class RollbackMarkerFile final : public RollbackMarker {
 public:
  explicit RollbackMarkerFile(Note& note) : note_(note) {}
  ~RollbackMarkerFile() override { ::munmap(&note_, sizeof note_); }

  std::optional<CommitCounter> read() const override {
    const Note::Slot slot = note_.current;
    if (slot != Note::first && slot != Note::second) return std::nullopt;
    return note_.counters[slot - Note::first];
  }

  void write(CommitCounter counter) override {
    const Note::Slot spare = note_.current == Note::first ? Note::second : Note::first;
    note_.counters[spare - Note::first] = counter;
    note_.current = spare;
  }

  void erase() override { note_.current = Note::none; }
  UnrecordedSlots& unrecorded() override { return note_.unrecorded; }
  uint64_t& last_logged_batch() override { return note_.last_logged_batch; }

 private:
  Note& note_;
};

std::string name_in(const fs::path& file) {
  std::string name;
  std::ifstream(file) >> name;
  return name.starts_with(kPrefix) && !name.contains('/') ? name : "";
}

// Anybody may create a name in shared memory, so only this user's note counts.
Result<Fd> open_note(const std::string& name) {
  Fd note(::shm_open(name.c_str(), O_RDWR, 0));
  struct stat about{};
  if (!note || ::fstat(note.get(), &about) != 0 || about.st_uid != ::geteuid()) return Fd();
  if (about.st_size == sizeof(Note)) return note;
  return fail(Code::invalid, fmt::format("the rollback marker {}/{} is another version's. Nothing "
                                         "has been changed; run the version that wrote it, or "
                                         "delete the marker to start as after a reboot",
                                         kSharedMemory, name));
}

std::string file_that_names(const Fd& note) {
  decltype(Note::named_in) file{};
  const bool is_read =
      note && ::pread(note.get(), file.data(), file.size() - 1, offsetof(Note, named_in)) > 0;
  return is_read ? file.data() : "";
}

// Removes every earlier note of this file, since a restored copy of the file would name one and so
// confirm an old disk. It also removes the notes that deleted clusters have left behind.
Result<> remove_stale_notes(const std::string& own_file) {
  const auto entries = list_folder(kSharedMemory);
  if (!entries) return fail(entries);
  std::error_code ignored;
  for (const fs::path& entry : *entries) {
    const std::string name = entry.filename();
    if (!name.starts_with(kPrefix)) continue;
    const std::string file = file_that_names(open_note(name).value_or(Fd()));
    if (file.empty()) continue;
    const bool is_old =
        fs::last_write_time(entry, ignored) < fs::file_time_type::clock::now() - kLeastAgeToRemove;
    if (file == own_file || (is_old && name_in(file) != name)) ::shm_unlink(name.c_str());
  }
  return {};
}

std::string full_path(const fs::path& file) {
  std::error_code left_to_write;
  return fs::weakly_canonical(fs::absolute(file, left_to_write), left_to_write);
}

Result<Fd> create_note(const fs::path& file) {
  const std::string path = full_path(file);
  if (path.size() >= sizeof(Note::named_in))
    return fail(Code::invalid, "the runtime folder's path is too long");
  if (const Result<> removed = remove_stale_notes(path); !removed) return fail(removed);
  std::random_device random;
  const std::string name =
      fmt::format("{}{:08x}{:08x}{:08x}", kPrefix, random(), random(), random());
  Fd note(::shm_open(name.c_str(), O_RDWR | O_CREAT | O_EXCL, 0600));
  if (!note) return fail_errno(fmt::format("cannot create a file in {}", kSharedMemory));
  // Allocated now, or a lack of room would be a SIGBUS at the first commit.
  if (const int error = ::posix_fallocate(note.get(), 0, sizeof(Note))) {
    return fail_errno(fmt::format("cannot write to {}", kSharedMemory), error);
  }
  if (::pwrite(note.get(), path.data(), path.size(), offsetof(Note, named_in)) < 0) {
    return fail_errno(fmt::format("cannot write to {}", kSharedMemory));
  }
  std::error_code left_to_write;
  fs::create_directories(file.parent_path(), left_to_write);
  if (!(std::ofstream(file) << name << '\n' << std::flush))
    return fail_errno("cannot write " + file.native());
  return note;
}

}  // namespace

Result<std::unique_ptr<RollbackMarker>> open_rollback_marker(const fs::path& path) {
  Result<Fd> found = open_note(name_in(path));
  if (!found) return fail(found);
  Fd& existing = *found;
  // A copy of the folder names the original's note. Advancing that would make the original's disk
  // look old, and leaving it would confirm an old one. So both start as after a reboot.
  const bool is_own = existing && file_that_names(existing) == full_path(path);
  if (existing && !is_own) ::shm_unlink(name_in(path).c_str());
  const Result<Fd> shared = is_own ? Result<Fd>(std::move(existing)) : create_note(path);
  if (!shared) return fail(shared);
  void* note = ::mmap(nullptr, sizeof(Note), PROT_READ | PROT_WRITE, MAP_SHARED, shared->get(), 0);
  if (note == MAP_FAILED) return fail_errno("cannot map the note that " + path.native() + " names");
  return std::make_unique<RollbackMarkerFile>(*static_cast<Note*>(note));
}

}  // namespace tierswap
