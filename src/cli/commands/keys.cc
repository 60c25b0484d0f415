#include <fmt/chrono.h>

#include "admin/setup/key_ring.h"
#include "admin/tuning.h"
#include "cli/command.h"
#include "etcd/cli/member_removal.h"
#include "io/linux/linux_loop.h"
#include "registry/names.h"

namespace tierswap {
namespace {

struct Options {
  std::string cluster;
  std::vector<std::string> names;
  std::string name;
  int64_t days = kCertificateLifetime.count();
  bool force = false;
};

Result<> list(KeyRing& ring, const Options& /*options*/) {
  const auto print = [](const std::string& name, const Certificate& certificate) {
    fmt::print("{:<12} {:%F}\n", name,
               fmt::gmtime(std::chrono::system_clock::to_time_t(certificate.expiry())));
  };
  fmt::print("{:<12} {}\n", "NAME", "EXPIRES");
  print("authority", ring.authority());
  for (const auto& [name, holder] : ring.holders()) {
    if (!holder.is_retired) print(name, holder.certificate);
  }
  return {};
}

Result<> until_published(const Result<>& told) {
  if (told) return {};
  return fail(told.error().code,
              told.error().message + "\nRun `tierswap keys publish` until it succeeds.");
}

// If etcd's leader has just been revoked, the others first have to elect another.
Result<> tell_etcd(KeyRing& ring) {
  LinuxLoop loop;
  Retry retry(loop, tuning::kRevocationRetry);
  Result<> published = ring.publish();
  while (failed_with(published, Code::unreachable) && !retry.is_exhausted()) {
    loop.run(retry.wait());
    published = ring.publish();
  }
  if (published) return {};
  return fail(published.error().code, "etcd has not been told: " + published.error().message);
}

// etcd comes after the nodes, since until then a stolen key can undo what is written there. It is
// told even if a node is silent, which then learns from it. But it may have known of more
// revocations, and the nodes must confirm those too.
Result<> tell_all(KeyRing& ring, const NodeAddresses& nodes, const std::string& revoked) {
  Result<> enforced = ring.enforce(nodes, revoked);
  const Result<Revocations> given = read_revocations(ring.admin().tls.ca);
  const Result<> published = tell_etcd(ring);
  if (enforced && given.value_or(Revocations()) != read_revocations(ring.admin().tls.ca))
    enforced = ring.enforce(nodes, revoked);
  return enforced ? published : enforced;
}

Result<> publish(KeyRing& ring, const Options& /*options*/) {
  const Result<> told = until_published(tell_all(ring, nodes_with_keys(ring.admin()), ""));
  if (told) fmt::print(stderr, "Every node refuses the revoked keys.\n");
  return told;
}

Result<> renew(KeyRing& ring, const Options& options) {
  std::vector<std::string> names = options.names;
  for (const std::string& name : names) {
    if (const auto holder = ring.find(name); !holder) return fail(holder);
  }
  if (names.empty()) {
    if (Result<> renewed = ring.renew_authority(); !renewed) return renewed;
    for (const auto& [name, holder] : ring.holders()) {
      if (!holder.is_retired) names.push_back(name);
    }
  }
  for (const std::string& name : names) {
    if (Result<> renewed = ring.renew(name, std::chrono::days(options.days)); !renewed)
      return renewed;
  }
  fmt::print(stderr,
             "Renewed {} certificate{}. Back this folder up again, and copy it to the other "
             "operators. Give the scheduler only ca.crt and scheduler.crt of keys/.\n",
             names.size(), names.size() == 1 ? "" : "s");
  if (Result<> told = until_published(tell_etcd(ring)); !told) return told;
  fmt::print(stderr,
             "Every node that reaches etcd follows within ten seconds, and needs no restart.\n");
  return {};
}

// A sole member has no other that could dial it.
std::optional<uint32_t> member_to_remove(const AdminConfig& admin, const std::string& name) {
  for (uint32_t id = 0; id < admin.etcd.size() && admin.etcd.size() > 1; ++id) {
    if (name == "etcd/" + std::to_string(id)) return id;
  }
  return {};
}

// One of two has no quorum once it refuses the other, and it may read its list from this folder. So
// the removal comes before all else. The revoked member is told first, or it would add itself
// again.
void remove_one_of_two(const KeyRing& ring, const Options& options) {
  const std::optional<uint32_t> id = member_to_remove(ring.admin(), options.name);
  if (!id || ring.admin().etcd.size() != 2) return;
  ring.forewarn(options.name, ring.admin().etcd[*id]);
  std::ignore = remove_etcd_member(ClusterFolder(options.cluster), ring.admin(), *id);
}

// Only the other members need to have confirmed before the removal, and it is tried even if one has
// not, since the key does the more harm the longer it is a member's.
Result<> shut_out_member(KeyRing& ring, const Options& options, NodeAddresses members,
                         uint32_t id) {
  std::erase_if(members, [](const auto& node) { return !node.first.starts_with("etcd/"); });
  const ClusterFolder folder(options.cluster);
  const Result<> enforced = ring.enforce(members, "");
  const Result<> removed = remove_etcd_member(folder, ring.admin(), id);
  return enforced ? removed : enforced;
}

// The nodes need not wait for etcd to hear of the key that this folder knows.
Result<> revoke_later_key(KeyRing& ring, const NodeAddresses& nodes, const std::string& name) {
  Result<> revoked = ring.revoke_published(name);
  if (!failed_with(revoked, Code::unreachable)) return revoked;
  std::ignore = ring.enforce(nodes, name);
  LinuxLoop loop;
  for (Retry retry(loop, tuning::kRevocationRetry);
       failed_with(revoked, Code::unreachable) && !retry.is_exhausted();) {
    loop.run(retry.wait());
    revoked = ring.revoke_published(name);
  }
  return revoked;
}

Result<> revoke(KeyRing& ring, const Options& options) {
  const Result<KeyRing::Holder> holder = ring.find(options.name);
  if (!holder) return fail(holder);
  const std::string remedy =
      fmt::format("{} is cut off from the cluster until you copy {} and its new key to its machine",
                  options.name, holder->file.string());
  if (!options.force && !holder->is_retired)
    return fail(Code::invalid, "once it is revoked, " + remedy + "; add --force to go ahead");
  remove_one_of_two(ring, options);
  if (Result<> revoked = ring.revoke(options.name); !revoked) return revoked;
  if (!holder->is_retired) fmt::print(stderr, "{}.\n", remedy);

  NodeAddresses nodes = nodes_with_keys(ring.admin());
  const std::optional<uint32_t> member = member_to_remove(ring.admin(), options.name);
  if (member) nodes.erase(options.name);
  const Result<> has_every_key = revoke_later_key(ring, nodes, options.name);
  const Result<> shut_out = member ? shut_out_member(ring, options, nodes, *member) : Result<>();
  // Telling etcd would overwrite its record of a later key, which a repetition must still find.
  const Result<> told =
      has_every_key ? tell_all(ring, nodes, options.name) : ring.enforce(nodes, options.name);
  if (!shut_out) {
    return fail(
        shut_out.error().code,
        fmt::format(
            "{}\nThe old key may still change etcd. Repeat this command until it "
            "succeeds, and only then copy the new key. If another member has rebooted "
            "and does not come up, it needs your help first: see \"A stolen key\" in the runbook.",
            shut_out.error().message));
  }
  if (!has_every_key) {
    if (!told) fmt::print(stderr, "{}\n", told.error().message);
    return fail(has_every_key.error().code,
                fmt::format("etcd could not say whether another copy of the folder has given {} a "
                            "later key ({}); if one may have, repeat this command, and otherwise "
                            "run `tierswap keys publish` until it succeeds",
                            options.name, has_every_key.error().message));
  }
  if (told && host_named(options.name)) {
    fmt::print(stderr,
               "Every node refuses the old key, except {} itself if it is stopped or out of reach. "
               "So copy ca.crl along with its new key.\n",
               options.name);
  } else if (told) {
    fmt::print(stderr, "Every node refuses the old key.\n");
  }
  return until_published(told);
}

const Command kKeys([](CLI::App& program) {
  CLI::App& keys = add_command(program, "keys", "Renew and revoke certificates",
                               "tierswap keys renew --cluster ./cluster");
  keys.require_subcommand(1);
  const auto options = std::make_shared<Options>();
  const auto add_verb = [&](const std::string& verb, const char* summary,
                            const std::string& example, auto action) -> CLI::App& {
    CLI::App& command = add_command(
        keys, verb, summary, fmt::format("tierswap keys {} {}--cluster ./cluster", verb, example));
    add_cluster_option(command, options->cluster);
    on_run(command, [options, action]() -> Result<> {
      const ClusterFolder folder(options->cluster);
      const Result<Fd> locked = folder.lock();
      if (!locked) return fail(locked);
      Result<KeyRing> ring = KeyRing::open(folder);
      return ring ? action(*ring, *options) : fail(ring);
    });
    return command;
  };

  add_verb("ls", "List the certificates in the cluster's folder, and when they expire", "", list);

  CLI::App& renewing = add_verb("renew", "Renew certificates, while the guests run", "", renew);
  renewing.add_option("NAME", options->names,
                      "Such as host/3 or admin. By default all, and the authority's");
  add_number_option(renewing, "--days", options->days, {1, kCertificateLifetime.count()},
                    "How long they last");

  CLI::App& revoking =
      add_verb("revoke", "Revoke a key that may have been stolen, and make a new one",
               "host/3 --force ", revoke);
  revoking.add_option("NAME", options->name, "Such as host/3, scheduler or admin")->required();
  revoking.add_flag("--force", options->force,
                    "Go ahead; without this, only say what would follow");

  add_verb("publish", "Tell the nodes again of the certificates and revocations in the folder", "",
           publish);
});

}  // namespace
}  // namespace tierswap
