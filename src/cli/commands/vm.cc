#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "attach/swap_disk.h"
#include "base/size.h"
#include "cli/command.h"
#include "cli/commands/unpage_vm.h"
#include "cli/commands/unpaged_list.h"
#include "cli/commands/vm_list.h"
#include "cli/commands/vm_map.h"
#include "daemon/process.h"
#include "host/config/host_config.h"
#include "launch/qemu_command.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

struct Options {
  std::string cluster;
  NewVm vm;
  std::optional<uint32_t> host;
  uint64_t resident_bytes = 0;
  uint64_t minimum_bytes = 0;
  uint64_t maximum_bytes = 0;
  double weight = 0;
  uint64_t swap_rate_bytes = 0;
  bool sets_swap_rate = false;
  uint64_t id = 0;
  bool force = false;
  bool no_wait = false;
  bool json = false;
  bool qemu = false;
  bool libvirt = false;
  bool unpaged = false;
  bool paged = false;
  bool clear = false;
};

Result<uint32_t> host_meant(const Admin& admin, const Options& options) {
  if (const std::optional<uint32_t> host = options.host ? options.host : admin.own_host())
    return *host;
  // A standalone host's folder has the operator's key too.
  const auto own = read_config<HostConfig>(std::filesystem::path(options.cluster) / "host.toml");
  if (!own) return fail(Code::invalid, "say which host runs the VM, with --host");
  return own->id;
}

Result<> add(Admin& admin, const Options& options) {
  const Result<uint32_t> host = host_meant(admin, options);
  if (!host) return fail(host);
  NewVm vm = options.vm;
  vm.host = *host;
  const Result<pb::VmSockets> sockets = admin.add_vms({vm}).front();
  if (!sockets) return fail(sockets);
  fmt::print("{}\n", nbd_uri(options.vm.name, sockets->nbd()));
  return {};
}

Result<> remove(Admin& admin, const Options& options) {
  pb::RemoveVm request;
  request.set_name(options.vm.name);
  request.set_id(options.id);
  request.set_force(options.force);
  const Result<pb::VmRemoved> removed = admin.remove_vm(request);
  if (!removed) return fail(removed);
  if (!removed->user().empty()) {
    fmt::print(stderr, "removed VM {} while in use ({}); the {} that it had swapped out is lost\n",
               options.vm.name, removed->user(), format_size(removed->stored_bytes()));
  }
  return {};
}

pb::VmLimits limits_in(const Options& options) {
  pb::VmLimits limits;
  limits.set_quota_bytes(options.vm.quota_bytes);
  limits.set_resident_bytes(options.resident_bytes);
  limits.set_minimum_bytes(options.minimum_bytes);
  limits.set_maximum_bytes(options.maximum_bytes);
  limits.set_weight(options.weight);
  if (options.sets_swap_rate) limits.set_swap_rate_bytes(options.swap_rate_bytes);
  return limits;
}

Result<> preset(Admin& admin, const Options& options) {
  const Result<std::string> uuid = api::parse_uuid(options.vm.name);
  if (!uuid) return fail(uuid);
  const Result<uint32_t> host = host_meant(admin, options);
  if (!host) return fail(host);
  api::Json body = api::limits_json(limits_in(options));
  if (options.paged || options.unpaged) body["paged"] = options.paged;
  if (options.clear && !body.empty()) return fail(Code::invalid, "give --clear by itself");
  const bool only_shows = !options.clear && body.empty();
  const char* change = options.clear ? "DELETE" : "PUT";
  const Result<api::Json> answer =
      admin.call_preset(*host, only_shows ? "GET" : change, *uuid, body);
  if (!answer) return fail(answer);
  if (only_shows) fmt::print("{}\n", answer->dump(2));
  return {};
}

Result<> set(Admin& admin, const Options& options) {
  pb::VmLimits limits = limits_in(options);
  if (limits.ByteSizeLong() == 0) {
    return fail(
        Code::invalid,
        "say what to change, with --quota, --swap-rate, --resident, --min, --max or --weight");
  }
  limits.set_name(options.vm.name);
  limits.set_id(options.id);
  const Result<uint32_t> host = admin.set_vm(limits);
  if (!host) return fail(host);
  return options.resident_bytes == 0 || options.no_wait ? Result<>()
                                                        : admin.await_memory_budget(*host);
}

// A script would take a part of the list for the loss of the other VMs, so it gets no JSON then.
Result<> list(Admin& admin, const Options& options) {
  const ClusterView view = admin.patient_view();
  const std::vector<PlacedVm> vms = vms_in(view);
  Result<> is_whole = view.check_has_all_vms("which VMs there are");
  if (options.unpaged) {
    if (options.json && !is_whole) return is_whole;
    const Result<> listed = list_unpaged(admin, view, options.json);
    return is_whole ? listed : is_whole;
  }
  if (!options.json) {
    print_vm_table(vms);
    append_unpaged(admin, view);
  }
  if (options.json && is_whole) fmt::print("{}\n", vms_as_json(vms).dump(2));
  return is_whole;
}

// The VM is paused if the daemon does not return. Discards let a guest give its swap slots back.
void print_qemu_options(const pb::VmStatus& vm) {
  fmt::print(
      "-blockdev driver=nbd,node-name=tierswap,server.type=unix,server.path={},export={}{},"
      "reconnect-delay={},discard=unmap "
      "-device virtio-blk-pci,drive=tierswap,serial=tierswap,werror=stop,rerror=stop "
      "-blockdev {} {}\n",
      attach::with_doubled_commas(vm.sockets().nbd()), attach::kHypervisorPrefix, vm.spec().name(),
      attach::kDiskReconnectSeconds, attach::blocker_option(vm.sockets().nbd()),
      attach::kOptionsAgainstOtherModes);
}

std::string as_xml(const std::string& text) {
  std::string xml;
  for (const char c : text)
    xml += std::string_view("<>&'").contains(c) ? fmt::format("&#{:d};", c) : std::string(1, c);
  return xml;
}

// Debian 12's libvirt can express neither the reconnection nor the blocker, so tierswap-qemu adds
// them.
void print_libvirt_devices(const pb::VmStatus& vm) {
  const pb::VmSpec& spec = vm.spec();
  const std::string name =
      launch::export_name_for_libvirt({.vm = spec.name().substr(0, spec.name().find('@')),
                                       .size_bytes = spec.size_bytes(),
                                       .quota_bytes = spec.quota_bytes()});
  fmt::print(R"(<emulator>{}</emulator>
<disk type='network' device='disk'>
  <driver name='qemu' type='raw' discard='unmap' error_policy='stop' rerror_policy='stop'/>
  <source protocol='nbd' name='{}'>
    <host transport='unix' socket='{}'/>
  </source>
  <target dev='vdz' bus='virtio'/>
  <serial>tierswap</serial>
</disk>
)",
             as_xml(program_folder() / "tierswap-qemu"), name, as_xml(vm.sockets().nbd()));
}

Result<> describe(Admin& admin, const PlacedVm& vm, bool as_json) {
  const pb::VmStatus& status = vm.status;
  const Result<pb::PageMap> map = admin.map_of(status.spec());
  if (!map) return fail(map);
  if (as_json) {
    nlohmann::ordered_json json = vms_as_json({&vm, 1}).front();
    json["map"] = map_as_json(*map);
    fmt::print("{}\n", json.dump(2));
    return {};
  }
  print_vm_table({&vm, 1});
  fmt::print("\n");
  print_map(*map, status.spec().size_bytes());
  fmt::print("\nswap disk  {}\nmemory     {}\n",
             nbd_uri(status.spec().name(), status.sockets().nbd()), status.sockets().memory());
  if (const uint64_t rate = status.spec().swap_rate_bytes(); rate > 0) {
    fmt::print("swap rate  at most {}/s{}\n", format_size(rate),
               status.throttled_by() == pb::SWAP_RATE ? ", which delays it now" : "");
  }
  if (status.throttled_by() == pb::WRITE_BUDGET)
    fmt::print("delayed    by its host's write budget\n");
  if (status.resident_limit_bytes() == 0) return {};
  const pb::GuestMemoryStatus& memory = status.memory();
  fmt::print("resident   {} now, with a working set of {}\n", format_size(memory.held_bytes()),
             format_size(memory.working_set_bytes()));
  if (memory.why_no_huge_pages().empty()) {
    fmt::print("huge pages {}\n", format_size(memory.huge_bytes()));
  } else {
    fmt::print("huge pages none: {}\n", memory.why_no_huge_pages());
  }
  fmt::print("entitled   to {}; {} at least, {} at most, weight {:g}\n",
             format_size(status.resident_limit_bytes()), format_size(memory.minimum_bytes()),
             format_size(memory.maximum_bytes()), memory.weight());
  return {};
}

Result<> show(Admin& admin, const Options& options) {
  const std::string& name = options.vm.name;
  ClusterView view = admin.view_with_all_vms();
  // Only the VM's own host is worth waiting for.
  const auto is_served = [&](const PlacedVm& vm) { return vm.name() == name && !vm.unserved; };
  if (std::ranges::none_of(vms_in(view), is_served) && !view.check_has_all_vms(""))
    view = admin.patient_view();
  std::vector<PlacedVm> vms = vms_in(view);
  // An etcd that has lost writes can give out a name twice.
  if (std::ranges::count(vms, name, &PlacedVm::name) > 1) {
    const Result<pb::VmSpec> meant = admin.find_vm(name, 0);
    if (!meant) return fail(meant);
    std::erase_if(vms, [&](const PlacedVm& vm) { return vm.status.spec().id() != meant->id(); });
  }
  const auto vm = std::ranges::find(vms, name, &PlacedVm::name);
  if (vm == vms.end()) {
    if (Result<> is_whole = view.check_has_all_vms("whether a VM is named " + name); !is_whole)
      return is_whole;
    return fail(Code::not_found, "there is no VM named " + name + "; `tierswap vm ls` lists them");
  }
  if (vm->unserved) {
    return fail(Code::unreachable,
                fmt::format("{} is on {}, which does not serve; see `tierswap status`", name,
                            host_name(vm->host)));
  }
  if (Result<> is_alone = admin.check_no_silent_namesake(view, name); !is_alone) return is_alone;
  if (!options.qemu && !options.libvirt) return describe(admin, *vm, options.json);
  (options.qemu ? print_qemu_options : print_libvirt_devices)(vm->status);
  return {};
}

std::string not_zero(const std::string& size) {
  return parse_size(size) == uint64_t{0} ? "must be above zero" : "";
}

void add_id_option(CLI::App& command, uint64_t& id) {
  command.add_option("--id", id, "Act only on the VM with this id, not on a later one of its name")
      ->type_name("ID")
      ->transform([](const std::string& digits) { return "0x" + digits; })
      ->check(CLI::Range(uint64_t{1}, UINT64_MAX).description(""));
}

void add_host_option(CLI::App& command, Options& options) {
  command
      .add_option("--host", options.host,
                  "The N of the host/N that runs it; with a host's key, that host")
      ->transform(or_name_of("host"));
}

void add_limit_options(CLI::App& command, Options& options) {
  add_size_option(command, "--swap-rate", options.swap_rate_bytes,
                  "The most that it may swap out in a second. 0 lifts the limit")
      ->transform([](std::string rate) {
        if (rate.ends_with("/s")) rate.resize(rate.size() - 2);
        return rate;
      })
      ->each([&options](const std::string&) { options.sets_swap_rate = true; });
  add_memory_option(command, "--resident", options.resident_bytes,
                    "The host memory that its paged guest is entitled to")
      ->check(not_zero);
  add_memory_option(command, "--min", options.minimum_bytes, "The host memory that it never lends")
      ->check(not_zero);
  add_memory_option(command, "--max", options.maximum_bytes,
                    "The most host memory that it may hold, loans included")
      ->check(not_zero);
  command
      .add_option("--weight", options.weight,
                  "What its stall counts for when guests compete for a loan; 1 is usual")
      ->check(above_zero());
}

const Command kVm([](CLI::App& program) {
  CLI::App& vm = add_command(program, "vm", "Add, change, remove and list VMs",
                             "tierswap vm ls --cluster /var/tmp/cluster");
  vm.require_subcommand(1);
  const auto options = std::make_shared<Options>();
  const auto add_verb = [&](const std::string& verb, const char* summary,
                            const std::string& example, auto action) -> CLI::App& {
    CLI::App& command =
        add_command(vm, verb, summary,
                    fmt::format("tierswap vm {} {}--cluster /var/tmp/cluster", verb, example));
    if (verb == "preset") {
      command.add_option("UUID", options->vm.name, "The guest's UUID")->required();
    } else if (verb != "ls") {
      command.add_option("NAME", options->vm.name, "The VM's name")->required();
    }
    add_cluster_option(command, options->cluster);
    on_run(command, [options, action]() -> Result<> {
      const auto admin = Admin::open_with_any_key(options->cluster);
      if (!admin) return fail(admin);
      return action(**admin, *options);
    });
    return command;
  };

  CLI::App& adding = add_verb("add", "Give a VM swap, and print its NBD URI",
                              "vm0 --host 0 --size 512MiB --quota 256MiB ", add);
  add_host_option(adding, *options);
  add_size_option(adding, "--size", options->vm.size_bytes, "Its swap disk, or its memory")
      ->required();
  add_size_option(adding, "--quota", options->vm.quota_bytes,
                  "The most that it may have swapped out")
      ->required();

  CLI::App& setting =
      add_verb("set", "Change a running VM's limits. Those on memory last as long as its guest",
               "vm0 --resident 128MiB ", set);
  add_size_option(setting, "--quota", options->vm.quota_bytes,
                  "The most that it may have swapped out")
      ->check(not_zero);
  add_limit_options(setting, *options);
  setting.add_flag("--no-wait", options->no_wait,
                   "Return before the host has shrunk to a lower --resident");
  add_id_option(setting, options->id);

  CLI::App& unpaging = add_verb(
      "unpage", "Give a running guest all of its pages back, and stop paging it", "vm0 ",
      [](Admin& admin, const Options& given) { return unpage_vm(admin, given.vm.name, given.id); });
  add_id_option(unpaging, options->id);

  CLI::App& removing =
      add_verb("rm", "Remove a VM, and all that it has swapped out", "vm0 ", remove);
  removing.add_flag("--force", options->force,
                    "Although it is in use: the QEMU that uses it is ended");
  add_id_option(removing, options->id);

  CLI::App& presetting =
      add_verb("preset", "Set a guest's limits, or opt it out, for its next starts; or show that",
               "3dd750ce-0910-44d0-9493-525c0be4e600 --host 0 --unpaged ", preset);
  add_host_option(presetting, *options);
  add_limit_options(presetting, *options);
  CLI::Option* unpaged = presetting.add_flag("--unpaged", options->unpaged, "Never page it");
  presetting.add_flag("--paged", options->paged, "Page it, although it arrives opted out")
      ->excludes(unpaged);
  presetting.add_flag("--clear", options->clear, "Remove its preset");

  CLI::App& listing = add_verb("ls", "List the VMs, and the guests that are not paged", "", list);
  listing.add_flag("--json", options->json, "Print JSON");
  listing.add_flag("--unpaged", options->unpaged,
                   "Instead, list every QEMU, with the memory that is not paged");

  CLI::App& showing =
      add_verb("show", "Show where a VM's pages are, and how to attach it", "vm0 --qemu ", show);
  showing.add_flag("--json", options->json, "Print JSON");
  showing.add_flag("--qemu", options->qemu, "Print QEMU's options for its swap disk");
  showing.add_flag("--libvirt", options->libvirt, "Print libvirt's XML for its swap disk");
});

}  // namespace
}  // namespace tierswap
