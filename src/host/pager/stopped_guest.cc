#include "host/pager/stopped_guest.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>

#include "host/pager/tuning.h"
#include "io/linux/folder.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

std::string note_path(const std::string& socket) { return socket + ".hello"; }

HelloNote::File identify(const Fd& file) {
  struct stat about{};
  ::fstat(file.get(), &about);
  return {about.st_dev, about.st_ino};
}

}  // namespace

bool may_be_part_of_hello(const fs::path& descriptor) {
  std::error_code unknown;
  const std::string name = fs::read_symlink(descriptor, unknown);
  return name.starts_with("/memfd:") || name == "anon_inode:[userfaultfd]";
}

HelloNote HelloNote::of(const ClientProcess& process, const attach::Request& request) {
  HelloNote note{process, request.hello};
  std::ranges::transform(request.descriptors, note.files.begin(), identify);
  return note;
}

void leave_hello_note(const std::string& socket, const HelloNote& note) {
  const Fd file(::open(note_path(socket).c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  std::ignore = ::write(file.get(), &note, sizeof note);
}

void remove_hello_note(const std::string& socket) { ::unlink(note_path(socket).c_str()); }

Result<StandIn> StandIn::for_guest_of(const std::string& socket) {
  HelloNote note;
  const Fd file(::open(note_path(socket).c_str(), O_RDONLY | O_CLOEXEC));
  if (::read(file.get(), &note, sizeof note) != sizeof note ||
      note.hello.magic != attach::Hello::kMagic) {
    return fail(Code::not_found, "its last daemon has left no note of it");
  }
  // It is opened first, so that it is of the process whose start is then compared.
  const Fd process(static_cast<int>(::syscall(SYS_pidfd_open, note.process.id, 0)));
  // One that runs must hear at once if it is to stop.
  if (!note.process.is_stopped()) return fail(Code::conflict, "it is not seen to be stopped");
  const auto descriptors = list_folder(fmt::format("/proc/{}/fd", note.process.id));
  if (!descriptors) return fail(descriptors);

  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return fail_errno("cannot make a socket");
  StandIn guest{note.process, {note.hello, {}}, Fd(ends[0]), Fd(ends[1])};
  std::vector<Fd>& taken = guest.request.descriptors;
  taken.resize(note.files.back().inode == 0 ? attach::kRequiredDescriptors : note.files.size());
  for (const fs::path& descriptor : *descriptors) {
    if (!may_be_part_of_hello(descriptor)) continue;
    const int number = std::stoi(descriptor.filename());
    Fd copy(static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), number, 0)));
    if (!copy) return fail_errno("cannot take its descriptors");
    const size_t place = std::ranges::find(note.files, identify(copy)) - note.files.begin();
    if (place < taken.size()) taken[place] = std::move(copy);
  }
  if (std::ranges::any_of(taken, std::logical_not()))
    return fail(Code::not_found, "it has closed a descriptor");
  return guest;
}

// The other notices are only advice.
Task<> StandIn::act(Loop& loop, const Fd& lock) {
  for (Result<attach::Notice> notice; notice && attach::is_locked(lock);) {
    co_await loop.sleep(tuning::kGuestLockPollInterval);
    for (pollfd next{guests_end.get(), POLLIN, 0}; notice && ::poll(&next, 1, 0) > 0;)
      notice = attach::receive_notice(guests_end);
    if (!notice && !failed_with(notice, Code::unreachable)) std::ignore = process.kill();
  }
  guests_end = Fd();
}

}  // namespace tierswap
