#include "format/manifest.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <algorithm>

#include "base/limits.h"
#include "base/size.h"
#include "format/checksum.h"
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

Result<> check_size(const pb::VmSpec& vm) {
  if (vm.size_bytes() > 0 && vm.size_bytes() % kPageSize == 0 && vm.size_bytes() <= kMaxVmBytes)
    return {};
  return fail(Code::invalid, fmt::format("the size must be a multiple of 4 KiB, from 4 KiB to {}",
                                         format_size(kMaxVmBytes)));
}

Result<> check_quota(const pb::VmSpec& vm) {
  if (vm.quota_bytes() >= kPageSize && vm.quota_bytes() <= kMaxVmBytes) return {};
  return fail(Code::invalid,
              fmt::format("the quota must be from 4 KiB to {}", format_size(kMaxVmBytes)));
}

pb::VmSpec with_checksum(pb::VmSpec vm) {
  vm.clear_checksum();
  vm.set_checksum(checksum(vm.SerializeAsString()));
  return vm;
}

bool lists(const pb::Manifest& manifest, const pb::VmSpec& vm) {
  const auto is_it = [&](const pb::VmSpec& it) { return it.id() == vm.id() && !it.is_removed(); };
  return std::ranges::any_of(manifest.vms(), is_it);
}

bool shows_removed(const pb::Manifest& manifest, const pb::VmSpec& vm) {
  return manifest.has_last_admission() &&
         decode(vm.admission()) <= decode(manifest.last_admission()) && !lists(manifest, vm);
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
    if (vm.is_removed()) {
      known->set_is_removed(true);
      continue;
    }
    const pb::VmSpec in_etcd = std::exchange(*known, vm);
    known->set_is_removed(in_etcd.is_removed());
    if (in_etcd.is_memory()) known->set_is_memory(true);
    if (decode(in_etcd.quota_change()) <= decode(vm.quota_change())) continue;
    known->set_quota_bytes(in_etcd.quota_bytes());
    known->set_swap_rate_bytes(in_etcd.swap_rate_bytes());
    *known->mutable_quota_change() = in_etcd.quota_change();
  }
}

}  // namespace tierswap
