// Checks a database against its seal, and what is newer than the seal against the log.
//
// It does not repeat etcd's work of applying the log, since one wrong guess about that would
// condemn every member's disk at once. It finds fault only with what no request could have caused.
#pragma once

#include "etcd/database.h"
#include "etcd/database_seal.h"

namespace tierswap {

struct LoggedRequest {
  uint64_t index = 0;
  pb::EtcdRequest request;  // Empty if the entry holds none.
};

Result<> check_against_seal(const EtcdDatabase& database, const DatabaseSeal& seal);

// `log` has every entry after the seal's, as survey_log() visits them.
Result<> check_against_log(const EtcdDatabase& database, const DatabaseSeal& seal,
                           const std::vector<LoggedRequest>& log);

}  // namespace tierswap
