#include "bench/parts/part_record.h"

#include <zstd.h>

#include <cstring>

#include "bench/parts/part.h"
#include "daemon/files.h"
#include "format/histogram.h"
#include "replay/input_file.h"

namespace tierswap {
namespace {

void encode_sample(const StatusSample& sample, Time start, pb::PartRecord::Status& encoded) {
  encoded.set_time_ns((sample.time - start).count());
  encoded.mutable_fullness()->Add(sample.fullness.begin(), sample.fullness.end());
  encoded.mutable_counts()->Add(sample.counts.begin(), sample.counts.end());
  encoded.mutable_not_serving()->Add(sample.not_serving.begin(), sample.not_serving.end());
  encoded.set_two_copies(sample.two_copies);
}

void encode_service(const ServiceRecord& service, Time start, pb::PartRecord& record) {
  const auto& [counts, latencies] = service.measured;
  record.mutable_counts()->Add(counts.begin(), counts.end());
  for (const Histogram& latency : latencies) *record.add_latencies() = encode(latency);
  record.set_all_refusals(service.all_refusals);
  record.mutable_overruns()->Add(service.overruns.begin(), service.overruns.end());
  record.set_admission_ns(service.admission.count());
  record.set_overbook(service.overbook);
  record.set_measures_guests(service.measures_guests);
  for (const auto& [id, peaks] : service.hosts) {
    pb::PartRecord::Host& host = (*record.mutable_hosts())[id];
    host.set_peak_bytes(peaks.held_bytes);
    host.set_daemon_peak_bytes(peaks.daemon_bytes);
  }
  for (const StatusSample& sample : service.samples) {
    encode_sample(sample, start, *record.add_samples());
  }
}

void fill(auto& array, const auto& repeated) {
  std::copy_n(repeated.begin(), std::min<size_t>(array.size(), repeated.size()), array.begin());
}

Time shifted(Time time, Duration shift) { return time == kNever ? time : time + shift; }

}  // namespace

std::vector<std::string> part_names(const Scenario& scenario) {
  std::vector<std::string> names = node_names(scenario.cluster);
  names.resize(scenario.cluster.hosts);
  names.push_back(kPoolPart);
  return names;
}

pb::PartRecord encode_part(const GuestProcesses& guests, const ServiceRecord& service,
                           const std::vector<StallSample>& stall, Time start) {
  pb::PartRecord record;
  const RunClock& clock = guests.clock();
  const bool measured = clock.measured_from() != kNever;
  const Time measured_from = measured ? clock.measured_from() : clock.origin() + clock.warmup();
  record.set_measured_from_ns(measured_from.time_since_epoch().count());
  for (const GuestSpec& guest : guests.specs()) {
    pb::PartRecord::Guest& encoded = *record.add_guests();
    encoded.set_number(guest.number);
    encoded.set_tally(&guests.tally(guest), sizeof(Tally));
    encoded.set_events(guests.events(guest).data(), guests.events(guest).size_bytes());
  }
  for (const StallSample& sample : stall) {
    pb::PartRecord::Stall& encoded = *record.add_stall();
    encoded.set_time_ns((sample.time - start).count());
    encoded.set_mean(sample.mean);
    encoded.set_worst(sample.worst);
  }
  encode_service(service, start, record);
  return record;
}

Counters decode_counters(const pb::PartRecord& record) {
  Counters counters;
  fill(counters.counts, record.counts());
  for (int i = 0; i < std::min<int>(Counters::kLatencies, record.latencies_size()); ++i) {
    counters.latencies[i] = decode(record.latencies(i));
  }
  return counters;
}

StatusSample decode_sample(const pb::PartRecord::Status& sample, Time start) {
  StatusSample decoded{.time = start + Duration(sample.time_ns()),
                       .not_serving = {sample.not_serving().begin(), sample.not_serving().end()},
                       .two_copies = sample.two_copies()};
  fill(decoded.fullness, sample.fullness());
  fill(decoded.counts, sample.counts());
  return decoded;
}

Result<> decode_guest(const pb::PartRecord::Guest& encoded, Duration shift, Recorder recorder) {
  const Bytes& events = encoded.events();
  if (encoded.tally().size() != sizeof(Tally) || events.size() % sizeof(Event) != 0) {
    return fail(Code::invalid, "another build of tierswap wrote the records; merge with that one");
  }
  Tally& tally = recorder.tally();
  std::memcpy(static_cast<void*>(&tally), encoded.tally().data(), sizeof(Tally));
  tally.started = shifted(tally.started, shift);
  tally.trace_ended = shifted(tally.trace_ended, shift);
  const uint64_t recorded = std::exchange(tally.events, 0);
  for (size_t offset = 0; offset < events.size(); offset += sizeof(Event)) {
    Event event;
    std::memcpy(&event, &events[offset], sizeof event);
    event.time += shift;
    recorder.append(event);
  }
  tally.events = recorded;
  return {};
}

Result<> save_part(const pb::PartRecord& record, const std::filesystem::path& file) {
  const Bytes plain = record.SerializeAsString();
  Bytes packed(ZSTD_compressBound(plain.size()), '\0');
  packed.resize(
      ZSTD_compress(packed.data(), packed.size(), plain.data(), plain.size(), ZSTD_CLEVEL_DEFAULT));
  return write_file(file, packed);
}

Result<pb::PartRecord> load_part(const std::filesystem::path& file) {
  const Result<Bytes> plain = read_input_file(file);
  if (!plain) return fail(plain);
  pb::PartRecord record;
  if (record.ParseFromString(*plain) && !record.part().empty()) return record;
  return fail(Code::invalid, file.string() + " is not a record that `bench --part` wrote");
}

}  // namespace tierswap
