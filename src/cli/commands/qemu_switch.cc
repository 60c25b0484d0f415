// `tierswap qemu`, which puts tierswap-qemu in the place of the machine's QEMU, and takes it back.
// See launch/stock_qemu.h.
//
// Each step leaves a QEMU that works under its usual name, and either command can be repeated after
// a crash. dpkg's diversion comes first and goes last, so that an upgrade never overwrites the
// link.
#include <fcntl.h>
#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "cli/command.h"
#include "daemon/process.h"
#include "io/linux/fd.h"
#include "launch/client.h"
#include "launch/stock_qemu.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

constexpr const char* kPrograms = "usr/bin";
constexpr const char* kAppArmor = "etc/apparmor.d";

std::string contents_of(const fs::path& file) {
  std::ostringstream contents;
  contents << std::ifstream(file).rdbuf();
  return std::move(contents).str();
}

class Switch {
 public:
  explicit Switch(fs::path root)
      : root_(std::move(root)),
        qemu_(root_ / kPrograms / launch::qemu_of_this_machine()),
        stock_(qemu_.string() + launch::kStockSuffix) {}

  Result<> enable() const {
    std::error_code error;
    if (!fs::exists(root_ / kPrograms / launch::kEmulator, error))
      return fail(Code::not_found, "install the package tierswap first");
    if (!fs::exists(is_on() ? stock_ : qemu_, error))
      return fail(Code::not_found, fmt::format("{} is missing; install QEMU", qemu_.string()));
    if (!is_on() && fs::is_symlink(qemu_, error)) {
      return fail(Code::conflict, fmt::format("{} is a link to another program; put QEMU itself "
                                              "there first",
                                              qemu_.string()));
    }
    Result<> done = allow_in_apparmor();
    if (done) done = divert("--add");
    return done ? put_link() : done;
  }

  Result<> disable() const {
    std::error_code error;
    if (fs::exists(stock_, error)) {
      // Two names of one file are both left by a rename.
      fs::rename(stock_, qemu_, error);
      if (!error) fs::remove(stock_, error);
    } else if (!error && is_on()) {
      fs::remove(qemu_, error);  // QEMU has been uninstalled.
    }
    if (error) return fail_errno("cannot restore " + qemu_.string(), error.value());
    const Result<> synced = sync_folder();
    return synced ? divert("--remove") : synced;
  }

  Result<> show() const {
    if (!is_on()) {
      fmt::print("disabled: only domains that name {} are paged\n", launch::kEmulator);
      return {};
    }
    fmt::print("enabled: guests that libvirt or Proxmox starts are paged, if they can be\n");
    if (std::error_code unknown; !fs::exists(stock_, unknown))
      return fail(Code::not_found, stock_.string() + " is missing; install QEMU");
    const fs::path folder = root_ / fs::path(launch::kDefaultSocketFolder).relative_path();
    if (const Result<> there = launch::check_is_set_up(folder); !there)
      fmt::print("none is paged yet: {}\n", there.error().message);
    return {};
  }

 private:
  bool is_on() const {
    std::error_code unknown;
    return fs::read_symlink(qemu_, unknown) == launch::kEmulator;
  }

  // The renaming is done here, since dpkg-divert's own leaves a moment without a QEMU.
  Result<> divert(const std::string& verb) const {
    const std::string qemu = fs::path("/") / kPrograms / qemu_.filename();
    std::vector<std::string> words{"dpkg-divert",
                                   "--quiet",
                                   "--no-rename",
                                   "--package",
                                   "tierswap",
                                   "--divert",
                                   qemu + launch::kStockSuffix};
    if (root_ != "/") words.insert(words.end(), {"--root", root_});
    words.insert(words.end(), {verb, qemu});
    return run_program(std::move(words));
  }

  // A renamed program that is there already is the same one, or one that dpkg has unpacked since.
  Result<> put_link() const {
    if (is_on()) return {};
    if (::link(qemu_.c_str(), stock_.c_str()) != 0 && errno != EEXIST)
      return fail_errno("cannot make " + stock_.string());
    if (Result<> synced = sync_folder(); !synced) return synced;
    const std::string draft = qemu_.string() + ".new";
    ::unlink(draft.c_str());
    if (::symlink(launch::kEmulator, draft.c_str()) != 0 ||
        ::rename(draft.c_str(), qemu_.c_str()) != 0)
      return fail_errno("cannot replace " + qemu_.string());
    return sync_folder();
  }

  Result<> sync_folder() const {
    const Fd folder(::open(qemu_.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
    if (folder && ::fsync(folder.get()) == 0) return {};
    return fail_errno("cannot sync " + qemu_.parent_path().string());
  }

  // Debian 12's libvirt does not read the folder that has the package's rules. The line stays for
  // guests that are still paged, whose profiles libvirt loads again at each hot-plug.
  Result<> allow_in_apparmor() const {
    const std::string line = "include if exists <abstractions/libvirt-qemu.d/tierswap>";
    const fs::path local = root_ / kAppArmor / "local/abstractions/libvirt-qemu";
    const std::string of_libvirt = contents_of(root_ / kAppArmor / "abstractions/libvirt-qemu");
    if (of_libvirt.contains("libvirt-qemu.d") || contents_of(local).contains(line)) return {};
    if (std::error_code unknown; of_libvirt.empty() && !fs::exists(local, unknown)) return {};
    std::error_code ignored;
    fs::create_directories(local.parent_path(), ignored);
    if (std::ofstream(local, std::ios::app) << '\n' << line << std::endl) return {};
    return fail_errno("cannot add a line to " + local.string());
  }

  fs::path root_;
  fs::path qemu_;
  fs::path stock_;
};

const Command kQemu([](CLI::App& program) {
  CLI::App& qemu = add_command(program, "qemu", "Make tierswap this machine's QEMU, or undo that",
                               "tierswap qemu enable");
  qemu.require_subcommand(1);
  const auto root = std::make_shared<std::string>("/");
  const auto add_verb = [&](const std::string& verb, const char* summary,
                            Result<> (Switch::*action)() const) {
    CLI::App& command = add_command(qemu, verb, summary, "tierswap qemu " + verb);
    command.add_option("--root", *root, "The root folder of another system, such as an image's")
        ->type_name("DIR")
        ->check(CLI::Validator(CLI::ExistingDirectory).description(""));
    on_run(command, [root, action] {
      const Switch here(*root);
      const Result<> done = (here.*action)();
      return done && action == &Switch::enable ? here.show() : done;
    });
  };
  add_verb("enable", "Page the guests that libvirt or Proxmox starts from now on", &Switch::enable);
  add_verb("disable", "Put QEMU back. Guests that are paged stay so", &Switch::disable);
  add_verb("status", "Say which of the two holds", &Switch::show);
});

}  // namespace
}  // namespace tierswap
