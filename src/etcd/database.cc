#include "etcd/database.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <nlohmann/json.hpp>

#include "etcd/bolt_file.h"
#include "format/checksum.h"

namespace tierswap {
namespace {

constexpr std::array<ByteView, 10> kBuckets = {"alarm",           "auth", "authRoles", "authUsers",
                                               "cluster",         "key",  "lease",     "members",
                                               "members_removed", "meta"};

// A change is filed under its revision, '_' and its number in that revision. A deletion adds 't'.
constexpr size_t kNumberBytes = sizeof(uint64_t);
constexpr size_t kPlaceBytes = 2 * kNumberBytes + 1;

uint64_t number_in(ByteView bytes) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data()));
}

Result<> read_counters(const BoltBucket& bucket, EtcdDatabase& database) {
  uint64_t finished = 0;
  for (const auto& [name, value] : bucket) {
    if (name == "consistent_index" && value.size() == kNumberBytes) {
      database.applied = number_in(value);
    } else if (name == "scheduledCompactRev" && value.size() == kPlaceBytes) {
      database.compacted = number_in(value);
    } else if (name == "finishedCompactRev" && value.size() == kPlaceBytes) {
      finished = number_in(value);
    } else if (name != "term" && name != "confState") {  // etcd 3.5 only writes these two.
      return fail(Code::corrupt, "it has an unknown counter");
    }
  }
  if (finished > database.compacted)
    return fail(Code::corrupt, "it has finished a compaction that never began");
  database.revision = std::max(database.revision, finished);
  return {};
}

Result<> read_changes(const BoltBucket& bucket, EtcdDatabase& database) {
  std::pair<uint64_t, uint64_t> last;
  const auto is_bad = [&] {
    return fail(Code::corrupt,
                fmt::format("a change after revision {} is malformed or missing", last.first));
  };
  for (const auto& [place, value] : bucket) {
    if (place.size() < kPlaceBytes || place[kNumberBytes] != '_') return is_bad();
    EtcdDatabase::Change& change = database.changes.emplace_back();
    change.revision = number_in(place);
    change.is_deletion = place.size() > kPlaceBytes;
    const std::pair here(change.revision, number_in(place.substr(kNumberBytes + 1)));
    const bool follows =
        change.revision <= database.compacted || here == std::pair(last.first, last.second + 1) ||
        here == std::pair(std::max({last.first, database.compacted, uint64_t{1}}) + 1, uint64_t{0});
    if (!follows || (change.is_deletion && place.substr(kPlaceBytes) != "t") ||
        !change.pair.ParseFromArray(value.data(), static_cast<int>(value.size())) ||
        change.pair.mod_revision() != (change.is_deletion ? 0 : change.revision)) {
      return is_bad();
    }
    // etcd gives up on a field of the wrong type, which is merely unknown here.
    change.pair.DiscardUnknownFields();
    if (change.pair.ByteSizeLong() != value.size()) return is_bad();
    last = here;
  }
  database.revision = std::max(database.revision, last.first);
  return {};
}

}  // namespace

Result<EtcdDatabase> EtcdDatabase::parse(ByteView file) {
  Result<std::map<ByteView, BoltBucket>> read = read_buckets(file);
  if (!read) return fail(read);
  std::map<ByteView, BoltBucket>& buckets = *read;
  for (const auto& [name, items] : buckets) {
    if (std::ranges::count(kBuckets, name) == 0)
      return fail(Code::corrupt, "it has an unknown bucket");
  }
  EtcdDatabase database;
  Result<> parsed = read_counters(buckets["meta"], database);
  if (parsed) parsed = read_changes(buckets["key"], database);
  if (!parsed) return fail(parsed);
  database.may_lack_last_commit = has_bad_meta_page(file);
  database.may_refuse_writes =
      !buckets["alarm"].empty() || std::ranges::any_of(buckets["auth"], [](const BoltItem& item) {
        return item.key == "authEnabled" && item.value == "\1";
      });
  for (const auto& [id, text] : buckets["members"]) {
    const auto member = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
    const auto url = "/peerURLs/0"_json_pointer;
    if (member.contains(url) && member[url].is_string())
      database.peer_urls[std::strtoull(Bytes(id).c_str(), nullptr, 16)] = member[url];
  }
  return database;
}

void EtcdDatabase::Change::apply_to(Keys& keys) const {
  if (is_deletion) {
    keys.erase(pair.key());
  } else {
    keys[pair.key()] = &pair;
  }
}

EtcdDatabase::Keys EtcdDatabase::keys_at(uint64_t wanted) const {
  Keys keys;
  for (const Change& change : changes) {
    if (change.revision > wanted) break;
    change.apply_to(keys);
  }
  return keys;
}

uint64_t EtcdDatabase::digest_at(uint64_t wanted) const {
  uint64_t sum = 0;
  for (const auto& [key, pair] : keys_at(wanted)) sum += digest_of(*pair);
  return sum;
}

std::vector<ValueDigest> EtcdDatabase::value_digests() const {
  std::vector<ValueDigest> values;
  for (const auto& [made, is_deletion, pair] : changes) {
    if (!is_deletion) values.push_back(ValueDigest::of(made, pair.key(), pair.value()));
  }
  return values;
}

uint64_t digest_of(const pb::EtcdKeyValue& pair) {
  const std::string numbers = fmt::format("{} {} {} {}", pair.create_revision(),
                                          pair.mod_revision(), pair.version(), pair.lease());
  return checksum(pair.value(), checksum(pair.key(), checksum(numbers)));
}

}  // namespace tierswap
