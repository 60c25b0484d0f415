#include "bench/parts/part.h"

#include <algorithm>

#include "bench/parts/part_record.h"
#include "bench/parts/part_service.h"
#include "replay/nbd_client.h"

namespace tierswap {
namespace {

constexpr Duration kReadTimeout = 60s;

std::vector<GuestSpec> guests_of(const std::string& part, const Workload& workload) {
  std::vector<GuestSpec> guests;
  for (GuestSpec guest : workload.guests()) {
    if (part != "host/" + std::to_string(guest.host)) continue;
    guest.index = guests.size();
    guests.push_back(guest);
  }
  return guests;
}

// Adds every page's answer to the history. Returns how many pages gave none.
Result<uint64_t> read_back(const std::string& uri, const GuestSpec& guest, Recorder recorder) {
  const Contents contents(*guest.sample, guest.number);
  NbdClient disk(uri, contents, recorder);
  if (const Result<> connected = disk.connect(); !connected) return fail(connected);
  Bytes bytes(kPageSize, '\0');
  for (PageNo page = 0; page < guest.replay.pages; ++page) {
    disk.submit({NbdClient::Request::Kind::read, {page, 1}, bytes.data(), [](bool /*ok*/) {}});
    for (const Time deadline = real_now() + kReadTimeout; disk.outstanding() > 0;) {
      if (real_now() >= deadline) return guest.replay.pages - page;
      disk.poll(deadline);
    }
  }
  return 0;
}

// After a power loss, every write that a swap disk acknowledged must still be readable. A memory
// guest's pages end with the guest, so there is nothing to check for one.
Result<> verify_after_power_loss(PartService& service, GuestProcesses& guests, GuestKind kind) {
  if (Result<> found = service.find_guests(); !found) return found;
  for (const GuestSpec& guest : guests.specs()) {
    Recorder recorder = guests.recorder_of(guest);
    Tally& tally = recorder.tally();
    const std::span events = guests.events(guest);
    const Time last_seen = events.empty() ? tally.started.load() : events.back().time;
    tally.trace_ended = std::min(tally.trace_ended.load(), last_seen);
    tally.access_began = kNever;
    const bool has_history = kind == GuestKind::nbd && recorder.keeps_events();
    const auto unread = has_history ? read_back(service.disk_of(guest), guest, recorder) : 0;
    if (!unread) return fail(unread);
    tally.unverified_pages = *unread;
    tally.phase = *unread == 0 ? Tally::Phase::verified : Tally::Phase::ready;
  }
  return {};
}

Result<std::vector<StallSample>> run_or_verify(const Scenario& scenario, PartService& service,
                                               GuestProcesses& guests, GuestKind kind,
                                               Console& console) {
  const bool fresh = guests.clock().origin() == kNever;
  const Result<> connected = service.connect(fresh ? scenario.cluster.pool_nodes : 0);
  if (!connected) return fail(connected);
  if (fresh) {
    if (const Result<> admitted = service.admit_guests(); !admitted) return fail(admitted);
    return RunController(scenario, service, guests, console).run();
  }
  console.say("The guests died with their machine. Reading back their swap disks.");
  if (const Result<> read = verify_after_power_loss(service, guests, kind); !read)
    return fail(read);
  return std::vector<StallSample>();
}

}  // namespace

Result<> run_part(const Scenario& scenario, const PartOptions& options, GuestKind kind) {
  if (std::ranges::count(part_names(scenario), options.name) == 0) {
    return fail(Code::invalid,
                "the scenario has no " + options.name + "; a part is host/N or pool");
  }
  Console console;
  const auto workload = Workload::load(scenario);
  if (!workload) return fail(workload);
  const std::vector<GuestSpec> specs = guests_of(options.name, *workload);
  GuestProcesses guests(scenario, specs);
  if (!options.history_folder.empty()) {
    const auto folder = options.history_folder / std::to_string(options.start_at) / options.name;
    if (Result<> kept = guests.store_in(folder); !kept) return kept;
  }
  PartService service(
      {scenario, specs, {}, [&](const std::string& doing) { return console.progress(doing); }},
      options, kind);
  const auto stall = run_or_verify(scenario, service, guests, kind, console);
  if (!stall) return fail(stall);
  guests.stop();

  pb::PartRecord record = encode_part(guests, service.finish(), *stall, service.start());
  record.set_part(options.name);
  record.set_scenario(scenario.name);
  record.set_start_at(options.start_at);
  record.set_guest_kind(std::string(name_of(kind)));
  const Result<> saved = save_part(record, options.record);
  if (saved) service.remove_guests();
  return saved;
}

}  // namespace tierswap
