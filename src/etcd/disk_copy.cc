#include "etcd/disk_copy.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <boost/asio/basic_socket_iostream.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <fstream>
#include <nlohmann/json.hpp>

#include "daemon/files.h"
#include "etcd/command_line.h"
#include "etcd/disk_files.h"
#include "etcd/pending_era.h"
#include "etcd/tuning.h"
#include "io/linux/etcd_requests.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr unsigned kHttpOk = 200;
constexpr unsigned kHttpNotFound = 404;

// What follows kDiskPath is one of these two, or "FILE@OFFSET" for a piece of a file.
constexpr const char* kListing = "listing";
constexpr const char* kSummary = kLogSummaryPath + std::string_view(kDiskPath).size();
constexpr const char* kPendingEra = "pending_era";  // In a listing.

Result<std::string> read_piece(const fs::path& file, uint64_t offset) {
  const Fd fd(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  Bytes piece(tuning::kEtcdCopyPieceBytes, 0);
  const ssize_t size = ::pread(fd.get(), piece.data(), piece.size(), static_cast<off_t>(offset));
  if (size < 0) return fail_errno("cannot read " + file.string());
  piece.resize(size);
  return piece;
}

// A leader sends an entry before it writes it, and may yet commit it on the strength of an
// acknowledgement from a member that has since lost it. So its files do not bound its log. etcd
// clears this gauge on the thread that writes the log, after it has written all that it has sent.
bool is_surely_not_leader() {
  boost::asio::local::stream_protocol::iostream metrics;
  metrics.expires_after(tuning::kEtcdMaxPeerTimeout / 2);
  metrics.connect(boost::asio::local::stream_protocol::endpoint(kEtcdMetricsSocket));
  metrics << "GET /metrics HTTP/1.0\r\n\r\n" << std::flush;
  for (std::string line; std::getline(metrics, line);) {
    if (line == "etcd_server_is_leader 0") return true;
  }
  return false;
}

Result<std::string> answer_request(const fs::path& member, const std::string& request) {
  if (request == kSummary) {
    if (!is_surely_not_leader()) return fail(Code::conflict, "it may still be the leader");
    const Result<LogSummary> log = summarize_log(member);
    if (!log) return fail(log);
    return json(*log).dump();
  }
  const std::set<std::string> files = log_files(member);
  if (request == kListing) {
    std::error_code ignored;
    const auto written = fs::last_write_time(member / kDatabaseFile, ignored).time_since_epoch();
    json listing{{"files", files}, {"database_written", written.count()}};
    if (const auto cause = pending_era(member.parent_path())) listing[kPendingEra] = *cause;
    if (!is_absent(member / kSealFile)) {
      const auto seal = DatabaseSeal::parse(read_whole(member / kSealFile).value_or(""));
      listing[kSealFile] = seal ? seal->to_text() : "";
    }
    return listing.dump();
  }
  const size_t at = request.find('@');
  const std::string name = request.substr(0, at);
  if (at == std::string::npos || (name != kDatabaseFile && !files.contains(name)))
    return fail(Code::not_found, "there is no " + request);
  return read_piece(member / name, std::strtoull(&request[at + 1], nullptr, 10));
}

Task<Result<std::string>> get(EtcdPeer& source, std::string request,
                              Duration timeout = tuning::kEtcdMaxPeerTimeout) {
  HttpAnswer answer = co_await source.supervisor().get(kDiskPath + request, timeout);
  if (answer.status != kHttpOk) co_return fail(Code::unreachable, request + ": " + answer.body);
  co_return std::move(answer.body);
}

Task<Result<json>> get_json(EtcdPeer& source, std::string request,
                            Duration timeout = tuning::kEtcdMaxPeerTimeout) {
  const Result<std::string> body = co_await get(source, request, timeout);
  if (!body) co_return fail(body);
  json reply = json::parse(*body, nullptr, /*allow_exceptions=*/false);
  if (!reply.is_object()) co_return fail(Code::invalid, request + " is not a JSON object");
  co_return Result<json>(std::in_place, std::move(reply));
}

// Collects what etcd's gateway streams: lines of JSON, each with a piece of the database. The
// last line has the SHA-256 of those pieces instead, so a piece is kept when the next arrives.
class DatabaseReceiver {
 public:
  DatabaseReceiver() { EVP_DigestInit(hash_.get(), EVP_sha256()); }

  void receive(ByteView bytes) {
    text_ += bytes;
    for (size_t end = text_.find('\n'); end != std::string::npos; end = text_.find('\n')) {
      file_ += piece_;
      EVP_DigestUpdate(hash_.get(), piece_.data(), piece_.size());
      const json line = json::parse(text_.substr(0, end), nullptr, /*allow_exceptions=*/false);
      piece_ = etcd_bytes_at(line, "/result/blob").value_or("");
      text_.erase(0, end + 1);
    }
  }

  Result<Bytes> finish() {
    Bytes digest(SHA256_DIGEST_LENGTH, 0);
    EVP_DigestFinal(hash_.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr);
    if (digest != piece_) return fail(Code::unreachable, "the database did not arrive whole");
    return std::move(file_);
  }

 private:
  Bytes file_;
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> hash_{EVP_MD_CTX_new(), EVP_MD_CTX_free};
  std::string text_;
  Bytes piece_;
};

// A database may be larger than one system call can write.
Result<> write_draft(const fs::path& file, const Bytes& contents) {
  if (std::ofstream(file, std::ios::binary) << contents << std::flush) return {};
  return fail_errno("cannot write " + file.string());
}

DiskNotes notes_in(const json& listing) {
  DiskNotes notes;
  if (const json cause = listing.value(kPendingEra, json()); cause.is_number())
    notes.pending_era = std::min(cause.get<EraCause>(), EraCause::restore);
  notes.seal = DatabaseSeal::parse(listing.value(kSealFile, "")).value_or(DatabaseSeal());
  return notes;
}

}  // namespace

HttpAnswer serve_disk(const fs::path& member, const std::string& path) {
  if (!path.starts_with(kDiskPath)) return {.status = kHttpNotFound};
  Result<std::string> body = answer_request(member, path.substr(std::strlen(kDiskPath)));
  if (!body) return {.status = kHttpNotFound, .body = body.error().message};
  return {.status = kHttpOk, .body = std::move(*body)};
}

Task<Result<LogSummary>> fetch_log_summary(EtcdPeer& source) {
  const Result<json> summary = co_await get_json(source, kSummary);
  if (!summary) co_return fail(summary);
  co_return summary->get<LogSummary>();
}

// Release 0.2.0 does not know this request.
Task<Result<>> tell_of_restore(EtcdPeer& peer) {
  const HttpAnswer answer =
      co_await peer.supervisor().get(kRestorePath, tuning::kEtcdMaxPeerTimeout);
  if (answer.status == kHttpOk || answer.status == kHttpNotFound) co_return {};
  co_return fail(Code::unreachable, "it cannot be told of a restore: " + answer.body);
}

Task<Result<DiskNotes>> fetch_notes(EtcdPeer& source, Duration timeout) {
  const Result<json> listing = co_await get_json(source, kListing, timeout);
  if (!listing) co_return fail(listing);
  co_return notes_in(*listing);
}

Task<Result<Bytes>> fetch_database(EtcdPeer& source) {
  DatabaseReceiver receiver;
  co_await source.etcd().stream("/v3/maintenance/snapshot", "{}", tuning::kEtcdMaxPeerTimeout,
                                [&](ByteView bytes) { receiver.receive(bytes); });
  co_return receiver.finish();
}

DiskCopy::DiskCopy(const fs::path& data) : own_(data / kMemberFolder), copy_(data / "copy") {
  discard();
}

void DiskCopy::discard() {
  std::error_code ignored;
  fs::remove_all(copy_, ignored);
}

Result<> DiskCopy::prepare() {
  for (const fs::path& folder : {copy_, copy_ / "snap", copy_ / "wal"}) {
    if (Result<> made = make_private_folder(folder); !made) return made;
  }
  return {};
}

Task<Result<>> DiskCopy::fetch(EtcdPeer& source, Database database, LogEnd wanted) {
  const Result<json> before = co_await get_json(source, kListing);
  if (!before) co_return fail(before);
  Result<> done = prepare();
  pending_era_ = notes_in(*before).pending_era;
  if (const auto cause = pending_era_; done && cause && *cause != EraCause::cold_start)
    done = note_pending_era(own_.parent_path(), *cause);
  if (done && before->contains(kSealFile))
    done = write_file(copy_ / kSealFile, before->value(kSealFile, ""));
  if (done) done = co_await fetch_files(source, *before, "snap");
  if (done && database == Database::from_etcd) {
    const Result<Bytes> file = co_await fetch_database(source);
    done = file ? write_draft(copy_ / kDatabaseFile, *file) : fail(file);
  }
  if (done && database == Database::from_file) done = co_await fetch_file(source, kDatabaseFile);
  if (!done) co_return done;

  const Result<json> after = co_await get_json(source, kListing);
  if (!after) co_return fail(after);
  if (database == Database::from_file &&
      before->value("database_written", json()) != after->value("database_written", json())) {
    co_return fail(Code::conflict, "its database changed meanwhile");
  }
  done = co_await fetch_files(source, *after, "wal");
  if (done) done = check(wanted);
  if (done && checked_.state != CheckedDisk::State::whole)
    co_return fail(Code::corrupt, checked_.problem);
  co_return done;
}

Task<Result<>> DiskCopy::fetch_files(EtcdPeer& source, json listing, std::string folder) {
  for (const std::string name : listing.value("files", json::array())) {
    if (fs::path(name).parent_path() != folder) continue;
    if (Result<> fetched = co_await fetch_file(source, name); !fetched) co_return fetched;
  }
  co_return {};
}

// Most of a log file may be the zeros with which etcd preallocated it.
Task<Result<>> DiskCopy::fetch_file(EtcdPeer& source, std::string name) {
  std::ofstream file(copy_ / name, std::ios::binary);
  for (uint64_t offset = 0;; offset += tuning::kEtcdCopyPieceBytes) {
    const Result<std::string> piece = co_await get(source, fmt::format("{}@{}", name, offset));
    if (!piece) co_return fail(piece);
    if (!(file << *piece << std::flush)) co_return fail_errno("cannot write " + name);
    if (piece->size() < tuning::kEtcdCopyPieceBytes) co_return {};
    if (name.ends_with(".wal") && piece->find_first_not_of('\0') == std::string::npos) co_return {};
  }
}

Result<> DiskCopy::link(const fs::path& member, LogEnd wanted) {
  if (Result<> prepared = prepare(); !prepared) return prepared;
  std::set<std::string> names = log_files(member);
  names.insert(kDatabaseFile);
  if (!is_absent(member / kSealFile)) names.insert(kSealFile);
  for (const std::string& name : names) {
    if (::link((member / name).c_str(), (copy_ / name).c_str()) != 0)
      return fail_errno("cannot link " + (member / name).string());
  }
  return check(wanted);
}

Result<> DiskCopy::check(LogEnd wanted) {
  checked_ = check_disk(copy_);
  if (!checked_.is_usable()) return fail(Code::corrupt, checked_.problem);
  if (checked_.log.end < wanted)
    return fail(Code::conflict, "its log is not yet as new as is needed");
  return {};
}

Result<> DiskCopy::install(uint64_t member_id, uint64_t min_term) {
  // --alone drops the entries that are not marked committed, even if the database has them.
  if (Result<> adopted = adopt_log(copy_, member_id, min_term, checked_.seal.applied); !adopted)
    return adopted;
  checked_.seal.term = std::max(checked_.seal.term, min_term);
  if (Result<> accepted = accept_disk(copy_, checked_); !accepted) return accepted;
  std::set<std::string> names = log_files(copy_);
  names.insert({kDatabaseFile, "snap", "wal", "."});
  for (const std::string& name : names) {
    if (Result<> synced = sync_path(copy_ / name); !synced) return synced;
  }
  if (Result<> made = make_private_folder(own_); !made) return made;
  if (::renameat2(AT_FDCWD, copy_.c_str(), AT_FDCWD, own_.c_str(), RENAME_EXCHANGE) != 0)
    return fail_errno("cannot replace " + own_.string());
  return sync_path(own_.parent_path());
}

}  // namespace tierswap
