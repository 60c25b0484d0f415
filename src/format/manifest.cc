#include "format/manifest.h"

#include <openssl/crypto.h>

#include <algorithm>

#include "format/plain.h"
#include "format/record.h"
#include "format/serial.h"

namespace tierswap {
namespace {

Bytes tag_of(ByteView host_secret, OwnerId owner, const pb::SealedManifest& sealed) {
  const Serial number = decode(sealed.number());
  return manifest_tag(host_secret,
                      Bytes(view_of(owner)) + Bytes(view_of(number)) + sealed.manifest());
}

}  // namespace

pb::SealedManifest seal_manifest(ByteView host_secret, OwnerId owner, Serial number,
                                 const pb::Manifest& manifest) {
  pb::SealedManifest sealed;
  *sealed.mutable_number() = encode(number);
  sealed.set_manifest(manifest.SerializeAsString());
  sealed.set_tag(tag_of(host_secret, owner, sealed));
  return sealed;
}

std::optional<pb::Manifest> open_manifest(ByteView host_secret, OwnerId owner,
                                          const pb::SealedManifest& sealed) {
  const Bytes tag = tag_of(host_secret, owner, sealed);
  pb::Manifest manifest;
  if (sealed.tag().size() != tag.size() ||
      CRYPTO_memcmp(sealed.tag().data(), tag.data(), tag.size()) != 0 ||
      !manifest.ParseFromString(sealed.manifest())) {
    return std::nullopt;
  }
  return manifest;
}

bool shows_removed(const pb::Manifest& manifest, const pb::VmSpec& vm) {
  const auto is_it = [&](const pb::VmSpec& it) { return it.id() == vm.id() && !it.is_removed(); };
  return manifest.has_last_admission() &&
         decode(vm.admission()) <= decode(manifest.last_admission()) &&
         std::ranges::none_of(manifest.vms(), is_it);
}

void merge_vms(const pb::Manifest& manifest, std::vector<pb::VmSpec>& listed) {
  for (const pb::VmSpec& vm : manifest.vms()) {
    const auto known = std::ranges::find(listed, vm.id(), &pb::VmSpec::id);
    if (known == listed.end()) {
      // A name is given to a later VM only after the removal of the earlier one.
      const bool is_replaced = std::ranges::any_of(listed, [&](const pb::VmSpec& other) {
        return other.name() == vm.name() && !shows_removed(manifest, other);
      });
      listed.emplace_back(vm).set_is_removed(vm.is_removed() || is_replaced);
      continue;
    }
    if (vm.is_memory()) known->set_is_memory(true);
    if (decode(vm.quota_change()) <= decode(known->quota_change())) continue;
    known->set_quota_bytes(vm.quota_bytes());
    known->set_swap_rate_bytes(vm.swap_rate_bytes());
    *known->mutable_quota_change() = vm.quota_change();
  }
}

}  // namespace tierswap
