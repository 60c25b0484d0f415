// The JSON of the hosts' API, as docs/api.md describes it. The host daemon writes it, and the
// operator's commands read it. These are pure functions.
//
// Within a version, a field may be added, but none is removed or given another meaning.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "format/messages.pb.h"
#include "format/status.pb.h"
#include "io/linux/https_client.h"

namespace tierswap {

// "nbd+unix:///NAME?socket=PATH"
std::string nbd_uri(const std::string& vm, const std::string& socket);

// The share of the last minute that the guest was seen waiting.
double recent_stall(const pb::VmStatus& vm);
double mean_stall(const pb::ShardStatus& shard);  // Of the VMs that have a guest.
// Whether the guest is stalled by its own demand for pages, and not by a fault of the cluster.
bool is_thrashing(const pb::VmStatus& vm);

namespace api {

using Json = nlohmann::ordered_json;

std::string format_id(uint64_t id);
Result<uint64_t> parse_id(std::string_view digits);
Result<std::string> parse_uuid(std::string text);  // Returns it in lower case.

Json limits_json(const pb::VmLimits& limits);  // Only those that are set.
Json vm_json(const pb::VmStatus& vm);
Json host_json(uint32_t id, const pb::HostStatus& host);

HttpAnswer answer(unsigned status, const Json& body);
HttpAnswer error_answer(const Error& error);
HttpAnswer forbidden_answer(const std::string& message);

// The reverse of the three above. No answer at all is `unreachable`, and so is an unknown error,
// since neither says whether the request took effect.
Result<Json> outcome(const HttpAnswer& answer);

}  // namespace api
}  // namespace tierswap
