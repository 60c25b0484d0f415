#include "etcd/disk_owner.h"

#include <fmt/core.h>
#include <openssl/sha.h>

#include <boost/endian/conversion.hpp>

#include "etcd/command_line.h"

namespace tierswap {
namespace {

// etcd derives a founding member's id from its peer URL and the cluster's name, and the cluster's
// id from those of its founding members. The cluster keeps its id through --alone.
uint64_t id_from(ByteView text) {
  std::array<unsigned char, SHA_DIGEST_LENGTH> hash{};
  SHA1(reinterpret_cast<const unsigned char*>(text.data()), text.size(), hash.data());
  return boost::endian::load_big_u64(hash.data());
}

// Their peer URLs by id, or none if no cluster of that name has that id. The config may no longer
// list as many members as there were.
std::map<uint64_t, std::string> founders_of(uint64_t cluster_id, const std::string& name) {
  constexpr uint32_t kMostFounders = 100;
  std::map<uint64_t, std::string> urls;
  for (uint32_t number = 0; number < kMostFounders; ++number) {
    urls[id_from(peer_url(number) + name)] = peer_url(number);
    Bytes ids;
    for (const auto& [id, url] : urls) {
      const uint64_t big_endian = boost::endian::native_to_big(id);
      ids.append(reinterpret_cast<const char*>(&big_endian), sizeof big_endian);
    }
    if (id_from(ids) == cluster_id) return urls;
  }
  return {};
}

}  // namespace

Result<> check_owner(const EtcdMemberConfig& config, const CheckedDisk& disk, LogOwner owner) {
  const auto refuse = [&](const std::string& whose) {
    return fail(
        Code::invalid,
        fmt::format(
            "{} is {}'s, and is left as it is; give etcd/{} its own data folder, or an empty one",
            config.data.string(), whose, config.id));
  };
  std::map<uint64_t, std::string> urls = founders_of(owner.cluster, config.cluster);
  if (urls.empty()) return refuse("another cluster");

  // A member that has only just joined is not yet in its own list.
  urls.insert(disk.peer_urls.begin(), disk.peer_urls.end());
  for (uint32_t id = 0; id < config.peers.size(); ++id) {
    if (id != config.id && urls[owner.member] == peer_url(id))
      return refuse(fmt::format("etcd/{}", id));
  }
  return {};
}

}  // namespace tierswap
