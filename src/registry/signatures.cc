#include "registry/signatures.h"

#include <fmt/core.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "format/digest.h"
#include "format/plain.h"
#include "format/segment.h"
#include "registry/names.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

// Every statement, and the content of every digest, starts with one of these.
enum class Kind : uint8_t {
  epoch = 1,
  counter,
  manifest,
  catalog,
  put,
  disk_record,
  generation,
  receipt,
  member,
  departure = 11,
  floor,
  release,
};

// The same bytes on every node, although a map has no order.
void encode_to(google::protobuf::io::ZeroCopyOutputStream& stream,
               const google::protobuf::MessageLite& message) {
  google::protobuf::io::CodedOutputStream out(&stream);
  out.SetSerializationDeterministic(true);
  message.SerializeToCodedStream(&out);
}

Bytes encoding_of(const google::protobuf::MessageLite& message) {
  Bytes bytes(message.ByteSizeLong(), '\0');
  google::protobuf::io::ArrayOutputStream array(bytes.data(), static_cast<int>(bytes.size()));
  encode_to(array, message);
  return bytes;
}

Bytes digest_for(Kind kind, ByteView content, ByteView more = {}) {
  return Bytes(view_of(digest_of({view_of(kind), content, more})));
}

Bytes digest_without_signature(Kind kind, auto message) {
  message.clear_signature();
  return digest_for(kind, encoding_of(message));
}

Bytes digest_of_head(const pb::Catalog& catalog) {
  pb::Catalog head;
  *head.mutable_number() = encode(decode(catalog.number()));
  *head.mutable_horizon() = encode(decode(catalog.horizon()));
  *head.mutable_incarnations() = catalog.incarnations();
  head.set_digest(catalog.digest());
  return digest_for(Kind::catalog, encoding_of(head));
}

// As digest_for() would make it, but a segment is too long to be copied for that.
Bytes digest_of_put(const pb::Request& put) {
  struct Sink : google::protobuf::io::CopyingOutputStream, Digester {
    bool Write(const void* bytes, int size) override {
      add(ByteView(static_cast<const char*>(bytes), size));
      return true;
    }
  } sink;
  sink.add(view_of(Kind::put));
  sink.add(view_of(std::array<uint32_t, 2>{put.owner(), put.body_case()}));
  google::protobuf::io::CopyingOutputStreamAdaptor stream(&sink);
  if (put.has_put_segment()) {
    encode_to(stream, put.put_segment());
  } else {
    encode_to(stream, put.refill_segment());
  }
  stream.Flush();
  return Bytes(view_of(sink.finish()));
}

// These fields and no others, so that a build which does not know a later one can still check it.
// docs/formats.md lists them, and says what adding one takes.
Bytes digest_of_record(const pb::DiskRecord& record) {
  pb::DiskRecord covered;
  covered.set_issued(record.issued());
  covered.set_incarnation(record.incarnation());
  covered.set_commits(record.commits());
  covered.set_unchanged_since_incarnation(record.unchanged_since_incarnation());
  covered.set_unchanged_since_commits(record.unchanged_since_commits());
  covered.set_changed_in(record.changed_in());
  covered.set_stamp(record.stamp());
  if (record.has_other_branch()) *covered.mutable_other_branch() = record.other_branch();
  if (record.has_shown()) *covered.mutable_shown() = record.shown();
  if (record.has_shown_by_stand_in())
    *covered.mutable_shown_by_stand_in() = record.shown_by_stand_in();
  covered.set_machine(record.machine());
  *covered.mutable_former_machines() = record.former_machines();
  *covered.mutable_pool_members() = record.pool_members();
  return digest_for(Kind::disk_record, encoding_of(covered));
}

Bytes statement(Kind kind, const Plain auto& fixed, ByteView rest = {}) {
  return Bytes(view_of(kind)).append(view_of(fixed)).append(rest);
}

Bytes statement(const pb::SignedIncarnation& made) {
  return statement(Kind::departure,
                   std::array<uint64_t, 3>{made.node(), made.number(), made.nonce()},
                   made.starts());
}

Bytes statement(const pb::Release& release) {
  return statement(Kind::release, std::array{decode(release.name()), decode(release.below())},
                   release.needed());
}

pb::HostSignature sign_digest(Signer& signer, Epoch epoch, Bytes digest) {
  pb::HostSignature made;
  made.set_epoch(std::to_underlying(epoch));
  made.set_signature(signer.sign(statement(Kind::epoch, epoch, digest)));
  made.set_digest(std::move(digest));
  return made;
}

bool covers(Signer& signer, OwnerId owner, const pb::HostSignature& signature, ByteView digest) {
  return signature.digest() == digest && proves_epoch(signer, owner, signature);
}

}  // namespace

pb::HostSignature sign_epoch(Signer& signer, Epoch epoch) { return sign_digest(signer, epoch, {}); }

bool proves_epoch(Signer& signer, OwnerId owner, const pb::HostSignature& signature) {
  return signature.ByteSizeLong() <= kMaxHostSignatureBytes &&
         signer.verify(host_name(owner),
                       statement(Kind::epoch, signature.epoch(), signature.digest()),
                       signature.signature());
}

Bytes sign_generation(Signer& signer, Serial name, Serial generation,
                      const SummaryDigests& summaries) {
  const Bytes signature =
      signer.sign(statement(Kind::generation, std::array{name, generation}, view_of(summaries)));
  return Bytes(view_of(summaries)) + signature;
}

std::optional<Digest> signed_summary(Signer& signer, OwnerId owner, Serial name, Serial generation,
                                     ByteView signature) {
  if (signature.size() < sizeof(SummaryDigests)) return {};
  const auto summaries = load<SummaryDigests>(signature);
  const auto is_for = [&](Serial signed_one) {
    return signer.verify(
        host_name(owner),
        statement(Kind::generation, std::array{name, signed_one}, view_of(summaries)),
        signature.substr(sizeof summaries));
  };
  if (is_for(generation)) return summaries.refilled;
  if (is_for({generation.epoch, generation.count + 1})) return summaries.masked;
  return {};
}

bool has_needed_records(Serial name, const pb::PutSegment& copy) {
  const SegmentView view(name, copy.data(), copy.slots());
  return copy.omitted_offsets().empty() ? view.has_all_records()
                                        : view.has_records(copy.release().needed());
}

bool is_as_signed(Signer& signer, OwnerId owner, Serial name, const pb::PutSegment& copy) {
  const Serial generation = decode(copy.generation());
  if (generation == Serial{}) return true;
  const SegmentView view(name, copy.data(), copy.slots());
  return signed_summary(signer, owner, name, generation, copy.generation_signature()) ==
             view.summary_digest() &&
         has_needed_records(name, copy);
}

void sign(Signer& signer, pb::Release& release) {
  release.set_signature(signer.sign(statement(release)));
}

bool is_signed(Signer& signer, OwnerId owner, const pb::Release& release) {
  return release.needed().size() <= kMaxSegmentSlots / 8 &&
         release.signature().size() <= Signer::kMaxSignatureBytes &&
         signer.verify(host_name(owner), statement(release), release.signature());
}

void sign(Signer& signer, Epoch epoch, pb::CommitCounter& counter) {
  *counter.mutable_signature() =
      sign_digest(signer, epoch, digest_without_signature(Kind::counter, counter));
}

bool is_signed(Signer& signer, OwnerId owner, const pb::CommitCounter& counter) {
  return covers(signer, owner, counter.signature(),
                digest_without_signature(Kind::counter, counter));
}

void sign(Signer& signer, pb::SealedManifest& manifest) {
  *manifest.mutable_signature() = sign_digest(signer, Epoch{manifest.number().epoch()},
                                              digest_without_signature(Kind::manifest, manifest));
}

bool is_signed(Signer& signer, OwnerId owner, const pb::SealedManifest& manifest) {
  return covers(signer, owner, manifest.signature(),
                digest_without_signature(Kind::manifest, manifest));
}

void sign(Signer& signer, pb::Catalog& catalog) {
  *catalog.mutable_signature() =
      sign_digest(signer, Epoch{catalog.number().epoch()}, digest_of_head(catalog));
}

bool is_signed(Signer& signer, OwnerId owner, const pb::Catalog& catalog) {
  return covers(signer, owner, catalog.signature(), digest_of_head(catalog));
}

void sign(Signer& signer, pb::CatalogFloor& floor) {
  *floor.mutable_signature() = sign_digest(signer, Epoch{floor.number().epoch()},
                                           digest_without_signature(Kind::floor, floor));
}

bool is_signed(Signer& signer, OwnerId owner, const pb::CatalogFloor& floor) {
  return covers(signer, owner, floor.signature(), digest_without_signature(Kind::floor, floor));
}

void sign(Signer& signer, pb::Request& put) {
  *put.mutable_signature() = sign_digest(signer, Epoch{put.epoch()}, digest_of_put(put));
}

bool is_signed(Signer& signer, const pb::Request& put) {
  return put.signature().epoch() == put.epoch() &&
         covers(signer, OwnerId{put.owner()}, put.signature(), digest_of_put(put));
}

// A pool node that has lost a fence takes this epoch from the record.
void sign(Signer& signer, pb::DiskRecord& record) {
  *record.mutable_signature() =
      sign_digest(signer, make_epoch(record.incarnation(), 0), digest_of_record(record));
}

Result<pb::DiskRecord> verified(Signer& signer, OwnerId owner, const pb::DiskRecord& record) {
  const Bytes digest = digest_of_record(record);
  const bool says_nothing = !record.has_signature() && digest == digest_of_record({});
  if ((says_nothing || covers(signer, owner, record.signature(), digest)) &&
      (!record.has_catalog_floor() || is_signed(signer, owner, record.catalog_floor()))) {
    return record;
  }
  return fail(Code::corrupt,
              fmt::format("etcd's key disks/{} lacks a signature that this build can verify",
                          host_name(owner)));
}

Bytes sign_receipt(Signer& signer, const pb::HostSignature& of_put) {
  return signer.sign(statement(Kind::receipt, of_put.epoch(), of_put.digest()));
}

bool is_receipt(Signer& signer, const std::string& node, const pb::HostSignature& of_put,
                ByteView receipt) {
  return signer.verify(node, statement(Kind::receipt, of_put.epoch(), of_put.digest()), receipt);
}

void sign(Signer& signer, pb::PoolMember& member) {
  member.set_signature(signer.sign(statement(Kind::member, member.id(), member.address())));
}

bool is_signed(Signer& signer, const pb::PoolMember& member) {
  return signer.verify(node_name(PoolNodeId{member.id()}),
                       statement(Kind::member, member.id(), member.address()), member.signature());
}

void sign(Signer& signer, pb::SignedIncarnation& departure) {
  departure.set_signature(signer.sign(statement(departure)));
}

bool is_signed(Signer& signer, const pb::SignedIncarnation& departure) {
  return departure.signature().size() <= Signer::kMaxSignatureBytes &&
         departure.starts().size() <= kMaxStartsBytes &&
         signer.verify(node_name(PoolNodeId{departure.node()}), statement(departure),
                       departure.signature());
}

}  // namespace tierswap
