// Encodes what one part measured as a file, and decodes it on the machine that merges the parts.
#pragma once

#include "bench/parts/part_record.pb.h"
#include "bench/run_controller.h"

namespace tierswap {

// "host/0", ..., and last the pool's part.
std::vector<std::string> part_names(const Scenario& scenario);

// `start` is the run's start, on the clock of whoever calls.
pb::PartRecord encode_part(const GuestProcesses& guests, const ServiceRecord& service,
                           const std::vector<StallSample>& stall, Time start);
Counters decode_counters(const pb::PartRecord& record);
StatusSample decode_sample(const pb::PartRecord::Status& sample, Time start);
// Moves the guest's times by `shift`. Fails if another build wrote it.
Result<> decode_guest(const pb::PartRecord::Guest& encoded, Duration shift, Recorder recorder);

// The file's name must end in ".zst".
Result<> save_part(const pb::PartRecord& record, const std::filesystem::path& file);
Result<pb::PartRecord> load_part(const std::filesystem::path& file);

}  // namespace tierswap
