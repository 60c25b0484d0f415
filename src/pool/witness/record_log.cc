#include "pool/witness/record_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "base/rare_path.h"
#include "journal/superblock.h"
#include "pool/store/changes.h"
#include "pool/witness/record_ring.h"
#include "pool/witness/tuning.h"

namespace tierswap {
namespace {

constexpr uint64_t kFramingBytesPerRecord = 16;  // An upper bound.
constexpr uint64_t kKeyOfUnusedRing = 0;

// An outage of the whole drive is no damage, and must not make a lost witness.
Task<Salvaged> read_once_online(Machine machine, uint64_t offset, uint64_t length) {
  for (Retry retry(machine.loop, tuning::kBootRetry);; co_await retry.wait()) {
    Salvaged read = co_await salvage(machine.nvm, offset, length, &Nvm::read_uncached);
    if (read.unreadable.empty() || co_await answers_reads(machine.nvm)) co_return read;
    if (retry.attempts() == 1)
      spdlog::warn("its drive fails every read, so the start waits for it");
  }
}

// Several records of one host as one. Its size is bounded by the segments that they change.
class FoldedRecord {
 public:
  void add(pb::LedgerRecord& record) {
    if (decode(record.head().number()) > decode(last_.head().number()))
      last_.mutable_head()->Swap(record.mutable_head());
    if (!record.has_catalog()) return;
    pb::CatalogUpdate& update = *record.mutable_catalog();
    for (const pb::Serial& name : update.removed()) segments_[decode(name)].reset();
    for (pb::Catalog::Segment& segment : *update.mutable_catalog()->mutable_segments())
      segments_[decode(segment.name())].emplace().Swap(&segment);
    if (last_.has_catalog()) *update.mutable_base() = last_.catalog().base();
    last_.mutable_catalog()->Swap(&update);
  }

  pb::LedgerRecord finish() {
    if (!last_.has_catalog()) return std::move(last_);
    pb::CatalogUpdate& update = *last_.mutable_catalog();
    update.clear_removed();
    update.mutable_catalog()->clear_segments();
    for (auto& [name, segment] : segments_) {
      if (segment) {
        *update.mutable_catalog()->add_segments() = std::move(*segment);
      } else {
        *update.add_removed() = encode(name);
      }
    }
    return std::move(last_);
  }

 private:
  pb::LedgerRecord last_;
  std::map<Serial, std::optional<pb::Catalog::Segment>> segments_;
};

bool is_difference_from(Serial held, const pb::CatalogUpdate& update) {
  return has_base(update) && !continues_draft(update) && !is_unfinished(update) &&
         decode(update.base()) <= held && held < number_of(update);
}

void warn_of_giving_up(const Error& error) {
  spdlog::warn("the record log is given up until a restart: {}", error.message);
}

}  // namespace

// The mutex guards all of it. It outlives the log while a write is under way.
struct RecordLog::Shared : std::enable_shared_from_this<Shared> {
  struct Admission {
    Epoch epoch{};
    bool takes_catalogs = false;
    pb::LedgerReceipt receipt;  // True once `batch` is durable.
    uint64_t batch = 0;
    bool is_fenced = false;
  };

  Shared(Machine machine, Signal& filled) : machine(machine), filled(&filled) {}

  bool accept(OwnerId owner, Admission& host, pb::LedgerRecord& record, const Bytes& encoded);
  void write_when_due();
  void write_next_batch();
  void end_write(const Result<>& written);
  void wake_loop();
  bool is_half_full() const { return 2 * ring.used() >= ring.size(); }

  const Machine machine;
  std::mutex mutex;
  Signal* filled;  // Null once the log has gone.
  bool is_closed = false;
  std::map<OwnerId, Admission> admitted;
  std::map<OwnerId, FoldedRecord> unfolded;
  RecordRing ring;
  uint64_t next_batch = 1;
  pb::LoggedRecords next;
  uint64_t next_bytes = 0;
  bool is_writing = false;  // The batch before the next.
  Time next_due;
  bool awaits_due = false;  // A timer will write the next batch.
  std::set<std::pair<uint64_t, Writer*>> waiting;
  uint64_t written_bytes = 0;
};

bool RecordLog::Shared::accept(OwnerId owner, Admission& host, pb::LedgerRecord& record,
                               const Bytes& encoded) {
  if (encoded.empty()) return true;
  const uint64_t bytes = next_bytes + encoded.size() + kFramingBytesPerRecord;
  if (!ring.has_room_for(bytes)) return false;
  if (record.has_catalog()) {
    if (!host.takes_catalogs ||
        !is_difference_from(decode(host.receipt.catalog()), record.catalog()))
      return false;
    *host.receipt.mutable_catalog() = record.catalog().catalog().number();
  }
  if (decode(record.head().number()) > decode(host.receipt.head()))
    *host.receipt.mutable_head() = record.head().number();
  host.batch = next_batch;
  if (unfolded.empty()) wake_loop();
  unfolded[owner].add(record);
  next.add_owners(std::to_underlying(owner));
  next.add_records(encoded);
  next_bytes = bytes;
  if (!is_writing && !awaits_due) write_when_due();
  return true;
}

// A host has one record in flight to each witness, and puts all that has happened meanwhile into
// the next. So spacing the batches bounds this node's work, however many hosts are busy
// (journal/2752).
void RecordLog::Shared::write_when_due() {
  if (next_due <= machine.loop.now() + tuning::kMinRecordBatchDelay) return write_next_batch();
  awaits_due = true;
  machine.loop.post_from_any_thread([self = shared_from_this(), due = next_due] {
    self->machine.loop.at(due, [self] {
      const std::scoped_lock lock(self->mutex);
      self->awaits_due = false;
      if (!self->is_closed) self->write_next_batch();
    });
  });
}

void RecordLog::Shared::write_next_batch() {
  next_due = machine.loop.now() + next.records_size() * tuning::kTimePerLoggedRecord;
  const bool was_half_full = is_half_full();
  std::vector<NvmWrite> writes = ring.append(next_batch++, next);
  if (is_half_full() && !was_half_full) wake_loop();
  for (const NvmWrite& write : writes) written_bytes += write.data.size();
  next.Clear();
  next_bytes = 0;
  is_writing = true;
  machine.nvm.persist_apart(std::move(writes),
                            [self = shared_from_this()](const Result<>& written) {
                              const std::scoped_lock lock(self->mutex);
                              if (!self->is_closed) self->end_write(written);
                            });
}

// Later batches build on one that has failed, so the log then takes nothing more. The records that
// wait for it go to the loop instead.
void RecordLog::Shared::end_write(const Result<>& written) {
  is_writing = false;
  if (written) {
    machine.rollback_marker.last_logged_batch() = next_batch - 1;
  } else {
    warn_of_giving_up(written.error());
    is_closed = true;
    admitted.clear();
  }
  while (!waiting.empty() && (is_closed || waiting.begin()->first < next_batch)) {
    const auto [batch, writer] = waiting.extract(waiting.begin()).value();
    writer->wake(batch, !is_closed);
  }
  if (next_bytes > 0 && !is_closed) write_when_due();
}

void RecordLog::Shared::wake_loop() {
  machine.loop.post_from_any_thread([self = shared_from_this()] {
    if (self->filled) self->filled->notify();
  });
}

RecordLog::Writer::Writer(RecordLog& log, Loop& thread) : log_(log.shared_), thread_(thread) {}

RecordLog::Writer::~Writer() {
  const std::scoped_lock lock(log_->mutex);
  std::erase_if(log_->waiting, [this](const auto& it) { return it.second == this; });
}

Task<std::optional<pb::Reply>> RecordLog::Writer::try_record(pb::Request& request) {
  pb::LedgerRecord& record = *request.mutable_record_ledger();
  if (record.has_manifest() || record.head().ByteSizeLong() > kMaxSealedHeadBytes ||
      !is_within_limits(record.catalog().catalog()))
    co_return std::nullopt;
  const Bytes encoded = record.SerializeAsString();
  pb::Reply reply;
  uint64_t batch = 0;
  {
    const std::scoped_lock lock(log_->mutex);
    const auto found = log_->admitted.find(OwnerId{request.owner()});
    if (found == log_->admitted.end() || found->second.epoch != Epoch{request.epoch()} ||
        found->second.is_fenced || !log_->accept(found->first, found->second, record, encoded))
      co_return std::nullopt;
    *reply.mutable_ledger_receipt() = found->second.receipt;
    batch = found->second.batch;
    if (batch + (log_->is_writing ? 1 : 0) < log_->next_batch) co_return reply;
    log_->waiting.emplace(batch, this);
  }
  if (co_await waiters_->emplace(batch, Promise<bool>())->second.future()) co_return reply;
  record.ParseFromString(encoded);
  co_return std::nullopt;
}

void RecordLog::Writer::wake(uint64_t batch, bool is_durable) {
  thread_.post_from_any_thread([weak = std::weak_ptr(waiters_), batch, is_durable] {
    const std::shared_ptr<Waiters> waiters = weak.lock();
    while (waiters && waiters->contains(batch)) waiters->extract(batch).mapped().set(is_durable);
  });
}

RecordLog::RecordLog(Machine machine, Journal& journal, const PoolState& state)
    : machine_(machine),
      journal_(journal),
      state_(state),
      filled_(machine.loop),
      shared_(std::make_shared<Shared>(machine, filled_)) {}

RecordLog::~RecordLog() {
  const std::scoped_lock lock(shared_->mutex);
  shared_->is_closed = true;
  shared_->filled = nullptr;
}

void RecordLog::claim_extents() {
  for (const uint32_t extent : state_.record_log().extents()) journal_.claim(ExtentId{extent});
  journal_.set_aside(state_.record_log().extents_size());
}

// A disk that is too full for a log does without, until a later start.
Task<bool> RecordLog::open() {
  pb::PoolChange::RecordLog log = state_.record_log();
  Findings found{.is_certain = true};
  if (!log.extents().empty() && log.key() != kKeyOfUnusedRing) {
    const bool has_seals = log.first_batch() >= RecordRing::kFirstSealedNumber;
    Task<Findings> reading = has_seals ? read_sealed_ring(log) : read_unsealed_ring(log);
    found = co_await reading;
  }
  replay(found.batches);
  const uint64_t end =
      std::max(found.end_in(log), machine_.rollback_marker.last_logged_batch() + 1);
  // Only the marker can show that no acknowledged batch lies in what could not be read.
  const bool is_whole = log.extents().empty() || (found.batches.size() == end - log.first_batch() &&
                                                  (found.is_certain || journal_.has_own_marker()));
  const uint64_t bytes = std::min(machine_.nvm.size() / tuning::kDiskBytesPerRecordLogByte,
                                  tuning::kMaxRecordLogBytes);
  const uint64_t wanted = divide_up(bytes, journal_.extent_bytes());
  if (log.extents().empty() && journal_.free_extents() >= 2 * wanted) {
    for (uint64_t taken = 0; taken < wanted; ++taken) {
      if (const auto extent = journal_.allocate()) log.add_extents(std::to_underlying(*extent));
    }
    std::ranges::sort(*log.mutable_extents());
    journal_.set_aside(wanted);
  }
  std::vector<uint64_t> offsets;
  for (const uint32_t extent : log.extents())
    offsets.push_back(journal_.offset_of(ExtentId{extent}));
  const uint64_t key = machine_.loop.random() | 1;
  log.set_key(found.is_sealed ? key : kKeyOfUnusedRing);
  log.set_first_batch(end);
  journal_.append(pool_change::record_log(log));
  RecordRing ring(std::move(offsets), journal_.extent_bytes(), key);
  if (found.is_sealed) {
    use(std::move(ring), end);
  } else {
    use({}, end);
    if (ring.size() > 0) blanking_.spawn(blank_and_use(std::move(ring), end));
  }
  co_return is_whole;
}

// The ring is overwritten only once the journal has its records, or the news of their loss. The
// journal says that it has seals only once they are durable. Until then, records go to the loop.
Task<> RecordLog::blank_and_use(RecordRing ring, uint64_t first_batch) {
  co_await journal_.durable();
  for (size_t extent = 0; extent < ring.size() / journal_.extent_bytes(); ++extent) {
    std::vector<NvmWrite> writes = {ring.blank(extent)};
    const Result<> written = co_await machine_.nvm.persist(std::move(writes));
    if (!written) co_return warn_of_giving_up(written.error());
  }
  pb::PoolChange::RecordLog moved;
  moved.set_key(ring.key());
  moved.set_first_batch(std::max(first_batch, RecordRing::kFirstSealedNumber));
  journal_.append(pool_change::record_log(moved));
  co_await journal_.durable();
  use(std::move(ring), moved.first_batch());
}

void RecordLog::use(RecordRing ring, uint64_t first_batch) {
  const std::scoped_lock lock(shared_->mutex);
  shared_->ring = std::move(ring);
  shared_->next_batch = first_batch;
}

Task<Salvaged> RecordLog::read_ring(const pb::PoolChange::RecordLog& found) {
  Salvaged ring;
  for (const uint32_t extent : found.extents()) {
    const Salvaged part = co_await read_once_online(machine_, journal_.offset_of(ExtentId{extent}),
                                                    journal_.extent_bytes());
    ring.bytes += part.bytes;
    ring.unreadable.insert(ring.unreadable.end(), part.unreadable.begin(), part.unreadable.end());
  }
  co_return ring;
}

// A sector with its seal counts, whichever read found it.
Task<RecordLog::Findings> RecordLog::read_sealed_ring(const pb::PoolChange::RecordLog& found) {
  Bytes bytes(size(), '\0');
  bool is_sealed = false;
  for (int read = 0; read < tuning::kMaxRecordLogReads && !is_sealed; ++read) {
    const Salvaged ring = co_await read_ring(found);
    is_sealed = true;
    for (uint64_t at = 0; at < bytes.size(); at += kSectorSize) {
      if (RecordRing::is_sealed(bytes, at)) continue;
      bytes.replace(at, kSectorSize, ring.bytes, at, kSectorSize);
      is_sealed &= RecordRing::is_sealed(bytes, at);
    }
  }
  Findings findings{.batches = RecordRing::scan(bytes, found), .is_sealed = is_sealed};
  findings.is_certain = is_sealed || !RecordRing::may_hide(findings.end_in(found), bytes, found);
  co_return findings;
}

// Without seals, a misread batch looks like one that was never written, however many reads agree.
// A batch with a right checksum counts, whichever read found it.
Task<RecordLog::Findings> RecordLog::read_unsealed_ring(const pb::PoolChange::RecordLog& found) {
  Findings findings;
  for (int read = 0; read < tuning::kMaxRecordLogReads; ++read)
    findings.batches.merge(RecordRing::scan((co_await read_ring(found)).bytes, found));
  co_return findings;
}

// The journal may have later catalogs than the first of these differences, which must not undo
// them.
void RecordLog::replay(const std::map<uint64_t, pb::LoggedRecords>& batches) {
  std::map<OwnerId, Serial> catalogs;
  const std::scoped_lock lock(shared_->mutex);
  for (const auto& [number, batch] : batches) {
    rare_path<"record log: a batch is replayed">();
    for (int i = 0; i < batch.owners_size(); ++i) {
      const OwnerId owner{batch.owners(i)};
      pb::LedgerRecord record;
      record.ParseFromString(batch.records(i));
      Serial& held = catalogs.try_emplace(owner, state_.catalog_of(owner).number()).first->second;
      if (!is_difference_from(held, record.catalog())) record.clear_catalog();
      held = std::max(held, number_of(record.catalog()));
      shared_->unfolded[owner].add(record);
    }
  }
}

// While it has records to fold, the next difference must follow those, whatever else the journal
// has taken.
void RecordLog::admit(OwnerId owner, Epoch epoch, const pb::LedgerReceipt& receipt,
                      bool takes_catalogs) {
  const std::scoped_lock lock(shared_->mutex);
  if (shared_->is_closed) return;
  if (shared_->unfolded.contains(owner)) {
    *shared_->admitted.at(owner).receipt.mutable_manifest() = receipt.manifest();
  } else {
    shared_->admitted[owner] = {epoch, takes_catalogs, receipt};
  }
}

// Rule 6 of lab/spec/ledger.md.
void RecordLog::fence(OwnerId owner, Epoch highest) {
  const std::scoped_lock lock(shared_->mutex);
  const auto found = shared_->admitted.find(owner);
  if (found != shared_->admitted.end() && found->second.epoch < highest)
    found->second.is_fenced = true;
}

std::optional<pb::LedgerRecord> RecordLog::dismiss(OwnerId owner) {
  const std::scoped_lock lock(shared_->mutex);
  shared_->admitted.erase(owner);
  const auto taken = shared_->unfolded.extract(owner);
  return taken ? std::optional(taken.mapped().finish()) : std::nullopt;
}

Task<> RecordLog::until_fold_is_due() {
  const auto is_at_least = [this](uint64_t bytes) {
    const std::scoped_lock lock(shared_->mutex);
    return shared_->ring.used() + shared_->next_bytes >= bytes;
  };
  while (!is_at_least(1)) co_await filled_.wait();
  const Time due = machine_.loop.now() + tuning::kRecordFoldInterval;
  while (!is_at_least(size() / 2) && machine_.loop.now() < due) co_await filled_.wait(due);
}

RecordLog::Records RecordLog::take_records() {
  std::unique_lock lock(shared_->mutex);
  std::map<OwnerId, FoldedRecord> taken = std::exchange(shared_->unfolded, {});
  first_unfolded_batch_ = shared_->next_batch;
  lock.unlock();
  Records records;
  for (auto& [owner, folded] : taken) records[owner] = folded.finish();
  return records;
}

Task<> RecordLog::trim() {
  pb::PoolChange::RecordLog moved;
  moved.set_first_batch(first_unfolded_batch_);
  journal_.append(pool_change::record_log(moved));
  co_await journal_.durable();
  const std::scoped_lock lock(shared_->mutex);
  shared_->ring.free_before(moved.first_batch());
}

uint64_t RecordLog::size() const {
  return state_.record_log().extents_size() * journal_.extent_bytes();
}

uint64_t RecordLog::written_bytes() const {
  const std::scoped_lock lock(shared_->mutex);
  return shared_->written_bytes;
}

}  // namespace tierswap
