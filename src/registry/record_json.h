// The form of a record in etcd: a JSON object with the fields of its Protocol Buffers message, and
// two more. `version` is the newest registry version that has written it, and `min_version` the
// oldest that may read or change it. A record without them is of version 1.
//
// Builds of several versions share etcd during an upgrade. So a reader skips the fields that it
// does not know, and a writer keeps them.
#pragma once

#include <google/protobuf/message.h>

#include "io/key_value.h"

namespace tierswap {

// Fails with `invalid` if the record needs a later build, and with `corrupt` if it does not parse.
Result<> parse_record(const std::string& key, const std::string& json,
                      google::protobuf::Message& record);

template <class Record>
Result<Record> from_json(const std::string& key, const std::string& json) {
  Record record;
  if (const Result<> parsed = parse_record(key, json, record); !parsed) return fail(parsed);
  return record;
}

// What the key should hold in place of `present`. Fails if `present` needs a later build.
Result<KeyValue::Value> to_json(const std::string& key, const google::protobuf::Message& record,
                                const KeyValue::Value& present);

}  // namespace tierswap
