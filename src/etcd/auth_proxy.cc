#include "etcd/auth_proxy.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/versions.h"
#include "etcd/command_line.h"
#include "etcd/disk_copy.h"
#include "etcd/pending_era.h"
#include "etcd/space_alarm.h"
#include "etcd/tuning.h"
#include "io/linux/etcd_requests.h"
#include "io/linux/listen_address.h"
#include "registry/names.h"
#include "registry/rights.h"

namespace tierswap {
namespace {

constexpr unsigned kHttpOk = 200;
constexpr unsigned kHttpForbidden = 403;
constexpr unsigned kHttpUnavailable = 503;

template <class Kind>
std::optional<Kind> parse_as(const ProxyRules::Request& request, const std::string& root) {
  if (request.path != std::string("/v3/") + Kind::kMethod) return {};
  std::optional<Kind> parsed = Kind::parse(request.body);
  return parsed && parsed->key.starts_with(root) ? parsed : std::nullopt;
}

bool is_trusted(const std::string& caller) {
  return caller == "admin" || caller.starts_with("etcd/");
}

// The supervisor itself answers requests for the disk and the release, and takes revocations, so
// those need a connection of their own. One that an operator's command opens with a read or a swap
// is not relayed either, so that its answers are confirmed.
bool is_relayed(const std::string& caller, const std::string& opening) {
  const auto calls = [&](const char* method) {
    return fmt::format("POST /v3/{} ", method).starts_with(opening);
  };
  if (caller == "admin" && (calls(EtcdRead::kMethod) || calls(EtcdSwap::kMethod))) return false;
  return is_trusted(caller) && !opening.starts_with(std::string("GET ") + kDiskPath) &&
         !opening.starts_with(std::string("GET ") + kReleasePath) &&
         !(std::string("POST ") + kRevocationsPath).starts_with(opening);
}

}  // namespace

// The request is parsed and serialized again, so etcd cannot find anything in it that was not
// checked here. etcd itself tests whether the caller is retired, in the same transaction, so that
// not even a swap which is already in flight can take effect after the retirement.
ProxyRules::Decision authorize_etcd_request(const std::string& cluster,
                                            const ProxyRules::Request& request,
                                            OperatorKey* operator_key, RecordQuota* quota) {
  const std::string root = etcd_root(cluster);
  if (const auto read = parse_as<EtcdRead>(request, root)) return read->to_json().dump();
  const auto swap = parse_as<EtcdSwap>(request, root);
  const std::string key = swap ? swap->key.substr(root.size()) : "";
  if (swap && (may_swap(request.caller, key, swap->expected, swap->desired) ||
               (operator_key != nullptr &&
                restores_retirement(*operator_key, key, swap->expected, swap->desired)))) {
    if (quota != nullptr && !quota->admit(request.caller, key, swap->expected, swap->desired))
      return HttpAnswer{.status = kHttpForbidden, .body = request.caller + " has too many records"};
    return swap->to_json_unless(root + retirement_key(request.caller)).dump();
  }
  return HttpAnswer{.status = kHttpForbidden,
                    .body = request.caller + " may only read the registry of " + cluster +
                            " and change its own records"};
}

Result<std::unique_ptr<AuthProxy>> AuthProxy::open(const EtcdMemberConfig& config,
                                                   ScrubNotes& scrub) {
  auto opened = std::make_unique<AuthProxy>();
  opened->data_ = config.data;
  auto etcd = EtcdGateway::make(opened->loop_, config.etcd_options());
  if (!etcd) return fail(etcd);
  opened->etcd_ = std::move(*etcd);
  EtcdOptions own_member = config.etcd_options();
  own_member.members = {config.etcd[config.id]};
  auto own_etcd = EtcdGateway::make(opened->loop_, own_member);
  if (!own_etcd) return fail(own_etcd);
  opened->own_etcd_ = std::move(*own_etcd);
  own_member.extra_patience = tuning::kRecordCountPatience;
  auto patient_etcd = EtcdGateway::make(opened->loop_, own_member);
  if (!patient_etcd) return fail(patient_etcd);
  opened->patient_etcd_ = std::move(*patient_etcd);
  KeyUpdater& keys = opened->keys_.emplace(opened->loop_, *opened->etcd_, config.tls,
                                           "etcd/" + std::to_string(config.id));
  auto authorize =
      [&keys, &scrub, &quota = opened->quota_.emplace(opened->loop_, *opened->patient_etcd_),
       &operator_key = opened->etcd_->operator_key(), cluster = config.cluster, &self = *opened,
       disk = config.data / kMemberFolder, reported = std::set<std::string>()](
          const ProxyRules::Request& request) mutable -> ProxyRules::Decision {
    if (request.caller == "admin" && request.path == kRevocationsPath)
      return HttpAnswer{.status = kHttpOk, .body = keys.take_revocations(request.body)};
    if (request.path == kReleasePath) return HttpAnswer{.status = kHttpOk, .body = kRelease};
    if (request.caller.starts_with("etcd/") &&
        (request.path == kLogSummaryPath || request.path == kRestorePath)) {
      const EraCause cause =
          request.path == kRestorePath ? EraCause::restore : EraCause::cold_start;
      if (const Result<> prepared = self.prepare_for_era(cause); !prepared)
        return HttpAnswer{.status = kHttpUnavailable, .body = prepared.error().message};
      if (cause == EraCause::restore) return HttpAnswer{.status = kHttpOk};
    }
    if (request.caller == "admin" && request.path.starts_with("/v3/")) return request.body;
    if (is_trusted(request.caller) && request.path == kScrubPath)
      return HttpAnswer{.status = kHttpOk, .body = scrub.may_stop ? kMayStop : ""};
    if (is_trusted(request.caller)) return serve_disk(disk, request.path);
    if (self.pending_era_->size() > 0)
      return HttpAnswer{.status = kHttpUnavailable, .body = "it has yet to begin a new era"};
    ProxyRules::Decision decision = authorize_etcd_request(cluster, request, &operator_key, &quota);
    if (std::holds_alternative<HttpAnswer>(decision) && reported.insert(request.caller).second) {
      spdlog::warn("refused a request with {}'s certificate; its key may have been stolen",
                   request.caller);
    }
    return decision;
  };
  Result<EtcdPeer> self = EtcdPeer::connect(opened->loop_, config, config.id);
  if (!self) return fail(self);
  Result<std::vector<EtcdPeer>> others = EtcdPeer::connect(opened->loop_, config);
  if (!others) return fail(others);
  AnswerCheck& answers =
      opened->answers_.emplace(opened->loop_, scrub.values, std::move(*self), std::move(*others));
  auto proxy = HttpsProxy::open(opened->loop_, listen_address(config.etcd[config.id]), config.tls,
                                {.authorize = authorize,
                                 .socket = kEtcdSocket,
                                 .relays = is_relayed,
                                 .fetches = std::bind_front(&AnswerCheck::read_own, &answers),
                                 .confirms = std::bind_front(&AnswerCheck::confirms, &answers),
                                 .trusts = is_trusted,
                                 .answer_timeout = config.answer_timeout_s * 1s});
  if (!proxy) return fail(proxy);
  opened->proxy_ = std::move(*proxy);
  opened->begin_any_pending_era();
  opened->tasks_.spawn(end_space_alarms(opened->loop_, *opened->own_etcd_));
  opened->thread_ = std::jthread([&loop = opened->loop_] { loop.run(); });
  return opened;
}

void AuthProxy::begin_any_pending_era() {
  pending_era_.emplace().spawn(begin_pending_era(loop_, *own_etcd_, data_));
}

// The member that asks is about to give this one a quorum, from a disk that may be old. A node's
// request that waits for that quorum would then be answered before the new era has begun.
Result<> AuthProxy::prepare_for_era(EraCause cause) {
  if (Result<> noted = note_pending_era(data_, cause); !noted) return noted;
  begin_any_pending_era();
  proxy_->hang_up_on_untrusted();
  return {};
}

}  // namespace tierswap
