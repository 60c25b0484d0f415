#include "host/swap/disk_clients.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <functional>
#include <set>
#include <sstream>

#include "base/limits.h"

namespace tierswap {
namespace {

// The fourth word of each line of the file.
constexpr char kClient = 'c';
constexpr char kHypervisor = 'h';
constexpr char kGuest = 'g';

// No line lies in two pages, so a write that is cut short leaves only whole lines.
std::string line_for(const ClientProcess& process, char kind, uint32_t pages = 0) {
  return fmt::format("{:7} {:20} {:10} {} {:10} {:10}\n", process.id, process.started, process.user,
                     kind, pages, process.numbered_in);
}

// It can neither ask for more nor be sent more, although its session may not have noticed yet.
bool has_hung_up(const Fd& socket) {
  pollfd state{.fd = socket.get()};
  return ::poll(&state, 1, 0) > 0 && (state.revents & POLLHUP) != 0;
}

std::unexpected<Error> in_use_by(const ClientProcess& process) {
  return fail(Code::conflict,
              fmt::format("the swap disk is in use by {}; each guest needs a VM of its own",
                          process.name()));
}

// After a restart, the daemon would take any process of the same user for this one.
std::unexpected<Error> cannot_be_told_apart() {
  return fail(Code::conflict,
              "the host daemon cannot tell this process from others, so it cannot keep them out; "
              "run the daemon in the machine's own PID namespace");
}

}  // namespace

Result<> DiskClients::load(const std::filesystem::path& file) {
  const Fd opened(::open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  if (!opened) return errno == ENOENT ? Result<>() : fail_errno("cannot open " + file.string());
  std::array<char, kPageSize> buffer{};
  while (const ssize_t length = ::read(opened.get(), buffer.data(), buffer.size())) {
    if (length < 0) return fail_errno("cannot read " + file.string());
    saved_.append(buffer.data(), length);
  }
  std::istringstream lines(saved_);
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    ClientProcess process;
    char kind = kClient;
    if (!(words >> process.id)) continue;
    uint32_t pages = 0;
    // The lines of releases up to 0.2.0 end sooner.
    words >> process.started >> process.user >> kind >> pages >> process.numbered_in;
    if (kind == kHypervisor) hypervisor_ = process;
    if (kind == kGuest) {
      guest_ = process;
      guest_pages_ = pages;
    }
    if (kind == kClient && process.may_be_alive()) expected_.push_back(process);
  }
  if (hypervisor_) last_user_ = hypervisor_->user;
  return {};
}

Result<> DiskClients::remember_in(const std::filesystem::path& file) {
  if (const Result<> loaded = load(file); !loaded) return loaded;
  file_ = Fd(::open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!file_) return fail_errno("cannot open " + file.string());
  return save();
}

Result<> DiskClients::reserve_for(uid_t user) {
  if (!hypervisor_ || hypervisor_->is_privileged() || hypervisor_->user == user) return {};
  hypervisor_.reset();
  last_user_ = user;
  return save();
}

std::vector<ClientProcess> DiskClients::users() const {
  std::vector<ClientProcess> all;
  for (const Connection* connection : connected_) {
    if (!has_hung_up(*connection->socket)) all.push_back(connection->process);
  }
  std::ranges::copy_if(expected_, std::back_inserter(all), &ClientProcess::may_be_alive);
  return all;
}

bool DiskClients::has_admitted(const ClientProcess& process) const {
  const auto is_itself = [&](const std::optional<ClientProcess>& known) {
    return known && known->started != 0 && process.started != 0 && known->is_same(process);
  };
  return is_itself(hypervisor_) || is_itself(last_to_leave_) ||
         std::ranges::any_of(expected_, is_itself) ||
         std::ranges::any_of(connected_, is_itself, &Connection::process);
}

std::optional<ClientProcess> DiskClients::holder() const {
  return hypervisor_ && hypervisor_->may_be_alive() ? hypervisor_ : std::nullopt;
}

std::optional<ClientProcess> DiskClients::holder_with_open_disk() const {
  const std::optional<ClientProcess> held_by = holder();
  const auto is_holder = [&](const ClientProcess& it) { return held_by && it.is_same(*held_by); };
  return std::ranges::any_of(users(), is_holder) ? held_by : std::nullopt;
}

bool DiskClients::is_other_user_leaving(const ClientProcess& process) const {
  if (process.is_privileged() || last_user_ == process.user) return false;
  return std::ranges::any_of(connected_, [this](const Connection* connection) {
    return last_user_ == connection->process.user && has_hung_up(*connection->socket);
  });
}

bool DiskClients::is_any_leaving() const {
  return std::ranges::any_of(
      connected_, [](const Connection* connection) { return has_hung_up(*connection->socket); });
}

Result<> DiskClients::check_client(const ClientProcess& process, Role role, bool has_pages) const {
  if (role == Role::tool && process.is_privileged()) return {};
  if (role == Role::hypervisor && !process.is_visible()) return cannot_be_told_apart();
  const auto is_itself = std::bind_front(&ClientProcess::is_same, process);
  if (const std::optional<ClientProcess> held_by = holder()) {
    return is_itself(*held_by) ? Result<>() : in_use_by(*held_by);
  }
  has_pages |= is_other_user_leaving(process);
  if (last_user_ && has_pages && !process.is_privileged() && process.user != *last_user_) {
    return fail(Code::conflict,
                "the swap disk holds the pages of another user's guest, or of one whose user was "
                "lost with the host's disk; free them as root, or remove the VM and add it again");
  }
  const std::vector<ClientProcess> others = users();
  if (role == Role::hypervisor) {
    const auto other = std::ranges::find_if_not(others, is_itself);
    return other == others.end() ? Result<>() : in_use_by(*other);
  }
  const bool is_shared =
      others.empty() || std::ranges::count(others, process.user, &ClientProcess::user) > 0;
  return is_shared ? Result<>() : in_use_by(others.front());
}

Result<> DiskClients::add(const Connection& connection, Role role) {
  const std::pair earlier(hypervisor_, last_user_);
  const ClientProcess& process = connection.process;
  if (role == Role::hypervisor) {
    hypervisor_ = process;
    last_user_ = process.user;
  } else if (!process.is_privileged() && !holder() && last_user_ != process.user) {
    hypervisor_.reset();  // It left no page, so what the disk holds from now on is not its user's.
    last_user_.reset();
  }
  connected_.push_back(&connection);
  if (const Result<> saved = save(); !saved) {
    connected_.pop_back();
    std::tie(hypervisor_, last_user_) = earlier;
    return saved;
  }
  std::erase_if(expected_, std::bind_front(&ClientProcess::is_same, process));
  return {};
}

// If the file cannot be written, it only goes on listing a process that has left.
void DiskClients::remove(const Connection& connection) {
  connected_.remove(&connection);
  last_to_leave_ = connection.process;
  std::ignore = save();
}

Result<> DiskClients::check_guest(const ClientProcess& process) const {
  if (process.is_privileged()) return {};
  if (!process.is_visible()) return cannot_be_told_apart();
  if (!guest_ || guest_->is_same(process) || !guest_->may_be_alive()) return {};
  return fail(Code::conflict, "the VM has a guest already");
}

Result<> DiskClients::set_guest(const ClientProcess& process, uint32_t pages) {
  const std::pair earlier(std::exchange(guest_, process), std::exchange(guest_pages_, pages));
  const Result<> saved = save();
  if (!saved) std::tie(guest_, guest_pages_) = earlier;
  return saved;
}

uint32_t DiskClients::pages_admitted(const ClientProcess& process) const {
  return guest_ && guest_->is_same(process) ? guest_pages_ : 0;
}

std::optional<std::string> DiskClients::describe_one() const {
  if (!connected_.empty()) return connected_.front()->process.name() + " is connected to its disk";
  if (const auto absent = std::ranges::find_if(expected_, &ClientProcess::may_be_alive);
      absent != expected_.end()) {
    return absent->name() + " was connected to its disk when the host daemon last stopped";
  }
  return holder().transform([](const ClientProcess& it) { return it.name() + " holds its disk"; });
}

// No sync is needed, because a reboot ends the clients too. The file is padded to whole pages and
// never shrinks, so it needs no more room when its file system has filled up.
Result<> DiskClients::save() {
  if (!file_) return {};
  std::string text;
  if (hypervisor_) text += line_for(*hypervisor_, kHypervisor);
  if (guest_) text += line_for(*guest_, kGuest, guest_pages_);
  std::set<std::string> clients;
  for (const ClientProcess& process : expected_) clients.insert(line_for(process, kClient));
  for (const Connection* each : connected_) clients.insert(line_for(each->process, kClient));
  for (const std::string& line : clients) text += line;
  text.resize(round_up(std::max({text.size(), saved_.size(), size_t{1}}), kPageSize), ' ');
  if (text == saved_) return {};
  const ssize_t written = ::pwrite(file_.get(), text.data(), text.size(), 0);
  const int error = written < 0 ? errno : ENOSPC;
  saved_.replace(0, std::max<ssize_t>(written, 0), text, 0, std::max<ssize_t>(written, 0));
  if (written == std::ssize(text)) return {};
  return fail_errno("cannot record a VM's client in the host's socket folder", error);
}

}  // namespace tierswap
