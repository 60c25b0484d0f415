// What a host signs, so that no pool node and no member of etcd can speak for it. A node keeps the
// signature with what it covers, and passes both on. See "What a host signs" in src/pool/README.md.
//
// A certificate binds each signature to a cluster and a node. A HostSignature covers an epoch that
// the host has had, and a digest of the statement's kind and content. So any of them proves its
// epoch by itself.
#pragma once

#include <optional>

#include "format/digest.h"
#include "format/messages.pb.h"
#include "format/registry.pb.h"
#include "format/serial.h"
#include "io/machine.h"

namespace tierswap {

// A node keeps no larger one. The rest is for the epoch and the digest.
inline constexpr size_t kMaxHostSignatureBytes = Signer::kMaxSignatureBytes + 64;

// Each has a signature, which a connection's thread checks without yielding.
inline constexpr int kMaxReleasesPerRequest = 32;

pb::HostSignature sign_epoch(Signer& signer, Epoch epoch);
bool proves_epoch(Signer& signer, OwnerId owner, const pb::HostSignature& signature);

// That a refill has given the segment this generation and this summary. It also holds for the
// generation just below, which a node has in the middle of that refill.
struct SummaryDigests {
  Digest refilled{};
  Digest masked{};
};
Bytes sign_generation(Signer& signer, Serial name, Serial generation,
                      const SummaryDigests& summaries);
// The digest of that generation's summary. Empty if the signature does not prove the generation.
std::optional<Digest> signed_summary(Signer& signer, OwnerId owner, Serial name, Serial generation,
                                     ByteView signature);
// Whether a copy has every record that its summary lists. A packed one needs only those of its
// release, whose signature the caller has checked.
bool has_needed_records(Serial name, const pb::PutSegment& copy);
// Whether a copy without holes has those, and its generation's summary. Nothing is signed of a
// segment that was never refilled.
bool is_as_signed(Signer& signer, OwnerId owner, Serial name, const pb::PutSegment& copy);

// These keep the signature in the message itself.
void sign(Signer& signer, Epoch epoch, pb::CommitCounter& counter);
void sign(Signer& signer, pb::SealedManifest& manifest);
void sign(Signer& signer, pb::Catalog& catalog);  // Its head, which has the entries' digest.
void sign(Signer& signer, pb::CatalogFloor& floor);
void sign(Signer& signer, pb::Release& release);
void sign(Signer& signer, pb::Request& put);  // All of a put that one node relays to another.
void sign(Signer& signer, pb::DiskRecord& record);

bool is_signed(Signer& signer, OwnerId owner, const pb::CommitCounter& counter);
bool is_signed(Signer& signer, OwnerId owner, const pb::SealedManifest& manifest);
bool is_signed(Signer& signer, OwnerId owner, const pb::Catalog& catalog);
bool is_signed(Signer& signer, OwnerId owner, const pb::CatalogFloor& floor);
bool is_signed(Signer& signer, OwnerId owner, const pb::Release& release);
bool is_signed(Signer& signer, const pb::Request& put);

// What fails its check is no evidence, and neither is the rest of what its source says: the missing
// part may be the only trace of a write. The caller treats that source as silent.

// Fails unless the host has signed the record, or it has none of the fields that get signed.
Result<pb::DiskRecord> verified(Signer& signer, OwnerId owner, const pb::DiskRecord& record);

// Pool nodes sign too. The second node of a put signs a receipt, since only the first answers the
// host. And each signs its member record, so that no other can invent a member.
Bytes sign_receipt(Signer& signer, const pb::HostSignature& of_put);
bool is_receipt(Signer& signer, const std::string& node, const pb::HostSignature& of_put,
                ByteView receipt);
void sign(Signer& signer, pb::PoolMember& member);
bool is_signed(Signer& signer, const pb::PoolMember& member);

// A pool node also signs that it has finished its drain. Its peers show that when etcd has
// forgotten.
void sign(Signer& signer, pb::SignedIncarnation& departure);
bool is_signed(Signer& signer, const pb::SignedIncarnation& departure);

}  // namespace tierswap
