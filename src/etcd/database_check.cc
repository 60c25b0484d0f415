#include "etcd/database_check.h"

#include <fmt/core.h>

#include <algorithm>

namespace tierswap {
namespace {

using Change = EtcdDatabase::Change;
using Keys = EtcdDatabase::Keys;
using Test = pb::EtcdTransaction::Test;

const pb::EtcdKeyValue& pair_at(const Keys& keys, ByteView key) {
  const auto found = keys.find(key);
  return found == keys.end() ? pb::EtcdKeyValue::default_instance() : *found->second;
}

// Whether a request asks for that change, on whatever condition.
bool asks_for(const pb::EtcdPut& put, const Change& change) {
  return !change.is_deletion && put.key() == change.pair.key() &&
         (put.ignore_value() || put.value() == change.pair.value()) &&
         (put.ignore_lease() || put.lease() == change.pair.lease());
}

bool asks_for(const pb::EtcdDelete& deletion, const Change& change) {
  const Bytes& key = change.pair.key();
  const bool is_open = deletion.range_end() == ByteView("\0", 1);
  return change.is_deletion && (key == deletion.key() ||
                                (key > deletion.key() && (is_open || key < deletion.range_end())));
}

bool asks_for(const pb::EtcdTransaction& transaction, const Change& change) {
  const auto asks = [&](const pb::EtcdTransaction::Step& step) {
    return asks_for(step.request_put(), change) || asks_for(step.request_delete_range(), change) ||
           asks_for(step.request_txn(), change);
  };
  return std::ranges::any_of(transaction.success(), asks) ||
         std::ranges::any_of(transaction.failure(), asks);
}

bool asks_for(const pb::EtcdRequest& request, const Change& change) {
  return !change.pair.key().empty() &&
         (asks_for(request.put(), change) || asks_for(request.delete_range(), change) ||
          asks_for(request.txn(), change));
}

bool surely_holds(const Test& test, const Keys& keys) {
  if (test.result() != 0 || !test.range_end().empty()) return false;
  const pb::EtcdKeyValue& pair = pair_at(keys, test.key());
  if (test.target() == Test::CREATE) return pair.create_revision() == test.create_revision();
  return test.target() == Test::VALUE && pair.version() > 0 && pair.value() == test.value();
}

bool surely_changes(const pb::EtcdPut& put, const pb::EtcdDelete& deletion, const Keys& keys) {
  if (put.key().empty()) return deletion.range_end().empty() && keys.contains(deletion.key());
  return put.lease() == 0 && !put.ignore_value() && !put.ignore_lease();
}

// It knows only the forms that nodes use.
bool surely_changes(const pb::EtcdRequest& request, const Keys& keys) {
  if (!request.has_txn()) return surely_changes(request.put(), request.delete_range(), keys);
  const pb::EtcdTransaction& swap = request.txn();
  return swap.success_size() == 1 &&
         std::ranges::all_of(swap.compare(),
                             [&](const Test& test) { return surely_holds(test, keys); }) &&
         surely_changes(swap.success(0).request_put(), swap.success(0).request_delete_range(),
                        keys);
}

// Alarms, leases and users change what becomes of other requests.
bool is_unusual(const pb::EtcdRequest& request) {
  return request.has_header() &&
         (request.kind_case() == pb::EtcdRequest::KIND_NOT_SET || request.alarm().action() != 0);
}

// Nothing in a database shows that its newest changes are gone, or that it claims entries which it
// has yet to apply. Then an entry that it claims, after that of its last change, would change it.
Result<> check_the_end(const EtcdDatabase& database, const Keys& keys,
                       const std::vector<LoggedRequest>& log) {
  const Change none{.revision = 1};
  const Change& last = database.changes.empty() ? none : database.changes.back();
  if (database.may_refuse_writes || last.revision < database.compacted) return {};
  uint64_t replaced_from = UINT64_MAX;
  for (auto entry = log.rbegin(); entry != log.rend() && !is_unusual(entry->request); ++entry) {
    if (entry->index >= replaced_from) continue;
    replaced_from = entry->index;
    if (entry->index > database.applied) continue;
    if (asks_for(entry->request, last)) break;
    if (surely_changes(entry->request, keys))
      return fail(Code::corrupt,
                  fmt::format("it lacks the change of the log's entry {}", entry->index));
  }
  return {};
}

bool is_next_version(const Change& change, const pb::EtcdKeyValue& before) {
  const uint64_t created = before.version() > 0 ? before.create_revision() : change.revision;
  return change.is_deletion || (change.pair.version() == before.version() + 1 &&
                                change.pair.create_revision() == created);
}

}  // namespace

Result<> check_against_seal(const EtcdDatabase& database, const DatabaseSeal& seal) {
  if (database.applied >= seal.applied && database.revision >= seal.revision &&
      (database.compacted > seal.revision || database.digest_at(seal.revision) == seal.digest)) {
    return {};
  }
  return fail(Code::corrupt, fmt::format("revision {} does not match its checksum", seal.revision));
}

Result<> check_against_log(const EtcdDatabase& database, const DatabaseSeal& seal,
                           const std::vector<LoggedRequest>& log) {
  // The changes must come in the order of their requests, and no request makes two revisions.
  auto entry = log.begin();
  uint64_t entrys_revision = 0;
  Keys keys = database.keys_at(seal.revision);
  for (const Change& change : database.changes) {
    if (change.revision <= seal.revision) continue;
    const pb::EtcdKeyValue& before = pair_at(keys, change.pair.key());
    const bool knows_before = change.revision > database.compacted;
    change.apply_to(keys);
    if (change.is_deletion && (!knows_before || before.lease() != 0))
      continue;  // It may have expired.
    if (entrys_revision != 0 && entrys_revision != change.revision) ++entry;
    entrys_revision = change.revision;
    entry = std::find_if(entry, log.end(), [&](const LoggedRequest& logged) {
      return logged.index <= database.applied && asks_for(logged.request, change);
    });
    if (entry == log.end() || (knows_before && !is_next_version(change, before)))
      return fail(Code::corrupt,
                  fmt::format("revision {} is not what the log says", change.revision));
  }
  return check_the_end(database, keys, log);
}

}  // namespace tierswap
