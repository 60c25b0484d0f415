#include "fleet/storm_sender.h"

#include "admin/setup/authority.h"
#include "format/plain.h"
#include "format/segment.h"
#include "host/mover/tuning.h"
#include "io/gather.h"

namespace tierswap {
namespace {

constexpr uint64_t kNvmBytes = 8 * kMiB;  // For the journal, which holds only the pool's members.
constexpr uint32_t kRecordBytes = record_bytes(HostShape::kPackedPageBytes);
constexpr uint32_t kRecordsPerSegment =
    tuning::kMaxDemotionBatchBytes / (kRecordBytes + summary_bytes(1));
constexpr size_t kSegmentsPerDrop = 2;
constexpr uint32_t kCheckedRecordsOfSegment = 16;

// Each segment begins at another record, so that a read from the wrong one is noticed.
ByteView record_of(uint64_t segment, uint32_t slot) {
  static const std::vector<Bytes> kRecords = [] {
    std::vector<Bytes> records;
    for (PageNo page = 0; page < kRecordsPerSegment; ++page) {
      const RecordHeader header{.packed_bytes = HostShape::kPackedPageBytes, .page = page};
      records.push_back(Bytes(view_of(header)) + random_bytes(kRecordBytes - sizeof(header)));
    }
    return records;
  }();
  return kRecords[(segment + slot) % kRecordsPerSegment];
}

}  // namespace

StormSender::StormSender(LinuxLoop& loop, HostConfig config, const FleetOptions& options,
                         GeneratorFigures& figures)
    : loop_(loop),
      config_(std::move(config)),
      options_(options),
      figures_(figures),
      machine_(loop, kNvmBytes) {}

Task<Result<>> StormSender::start(const RunClock& clock) {
  Result<> done = machine_.open(config_, clock, figures_);
  if (!done) co_return done;
  const OwnerId owner{config_.id};
  stored_.emplace(machine_.seams(), ShardOptions{.cluster = config_.cluster,
                                                 .owner = owner,
                                                 .secret = random_bytes(kSecretBytes)});
  done = co_await stored_->journal.open();
  if (done) done = co_await stored_->journal.start();
  if (!done) co_return done;
  stored_->journal.set_incarnation(1);
  index_writer_.emplace(stored_->journal, stored_->index);
  links_.emplace(machine_.seams(), stored_->index, *index_writer_, owner, make_epoch(1, 1),
                 /*has_pool=*/true, [](Epoch /*higher*/) { broken("a sender has no successor"); });
  pool_.emplace(loop_, *links_, stored_->index, grant_latency_, corrupt_reads_,
                tuning::kMaxDemotionBatchBytes, /*reservation_bytes=*/0, /*overbooks=*/true,
                [this] { return pool_->uploader.horizon(); });
  while (links_->writable().size() < 2) co_await links_->changed().wait();
  ++figures_.progress;
  co_return {};
}

Task<> StormSender::send(const RunClock& clock) {
  std::vector<Task<Done>> lanes;
  while (lanes.size() < kSegmentsInFlightOfSender) lanes.push_back(send_in_turn(clock));
  co_await gather(std::move(lanes));
}

// As in a shard, an upload that fails is tried again, and counts as one long wait.
Task<Done> StormSender::send_in_turn(const RunClock& clock) {
  while (segments_begun_ * tuning::kMaxDemotionBatchBytes < options_.sender_bytes) {
    const uint64_t number = segments_begun_++;
    const Time due =
        clock.measured_from() + time_to_move(number * kRecordsPerSegment, options_.storm_rate);
    if (due > loop_.now()) co_await loop_.sleep(due - loop_.now());
    std::vector<ByteView> records;
    for (uint32_t slot = 0; slot < kRecordsPerSegment; ++slot)
      records.push_back(record_of(number, slot));
    const Time began = loop_.now();
    Result<Segment> segment = co_await pool_->uploader.upload(records, /*frees_space=*/false);
    while (!segment) {
      co_await loop_.sleep(tuning::kDemoterRetryDelay);
      segment = co_await pool_->uploader.upload(records, /*frees_space=*/false);
    }
    figures_.uploads.record(loop_.now() - began);
    figures_.uploaded_bytes += segment->bytes;
    if (SecondFigures* second = figures_.second_of(clock, loop_.now()))
      second->uploaded_bytes += segment->bytes;
    ++figures_.progress;
    keep(std::move(*segment), number);
  }
  co_return {};
}

void StormSender::keep(Segment segment, uint64_t number) {
  SegmentTable& table = stored_->index.segments();
  const Kept& kept = kept_.emplace_back(table.reserve_handle(), segment.name, number);
  table.add(kept.handle, std::move(segment));
  pool_->uploader.settle(kept.name);
  if (kept_.size() < 2 * kSegmentsPerDrop) return;
  std::vector<Serial> oldest;
  for (; oldest.size() < kSegmentsPerDrop; kept_.pop_front()) {
    table.erase(kept_.front().handle);
    oldest.push_back(kept_.front().name);
  }
  pool_->uploader.drop(oldest);
}

Task<> StormSender::check() {
  for (const Kept& kept : kept_) {
    for (uint32_t count = 0; count < kCheckedRecordsOfSegment; ++count) {
      const uint32_t slot = loop_.random() % kRecordsPerSegment;
      PoolReader::Wanted wanted{kept.name, slot * kRecordBytes, kRecordBytes};
      wanted.accept = [&](ByteView bytes, Serial /*generation*/) {
        if (bytes != record_of(kept.number, slot)) ++figures_.wrong;
        return true;
      };
      if (!co_await pool_->reader.read(std::move(wanted), kNever)) ++figures_.lost;
      ++figures_.checked;
      ++figures_.progress;
    }
  }
}

}  // namespace tierswap
