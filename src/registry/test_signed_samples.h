// For the formats' fingerprints: the bytes that get signed, for a sample of each kind of statement.
// Every field of a sample is set, so a field that comes to be signed changes them.
#pragma once

#include <google/protobuf/text_format.h>

#include <functional>

#include "format/catalog_digest.h"
#include "registry/order.h"
#include "registry/signatures.h"
#include "sim/etcd.h"

namespace tierswap {

// A put or a catalog's entry may gain fields from this number on: a node relays those that it does
// not know, and encodes them last. Any other signed message is also rebuilt field by field, or from
// JSON.
inline constexpr int kFirstAddedField = 600;

// Each value follows from the field's number.
inline void fill_fields(google::protobuf::Message& message, int below = INT_MAX) {
  using Field = google::protobuf::FieldDescriptor;
  const auto& fields = *message.GetReflection();
  for (int i = 0; i < message.GetDescriptor()->field_count(); ++i) {
    const Field* field = message.GetDescriptor()->field(i);
    if (field->number() >= below) continue;
    if (field->cpp_type() == Field::CPPTYPE_MESSAGE) {
      fill_fields(field->is_repeated() ? *fields.AddMessage(&message, field)
                                       : *fields.MutableMessage(&message, field),
                  below);
      continue;
    }
    const std::string number = std::to_string(field->number());
    const bool is_flag = field->cpp_type() == Field::CPPTYPE_BOOL || field->enum_type() != nullptr;
    const std::string value = field->cpp_type() == Field::CPPTYPE_STRING ? '"' + number + '"'
                              : is_flag                                  ? "1"
                                                                         : number;
    ensure(google::protobuf::TextFormat::ParseFieldValueFromString(value, field, &message),
           "the value has the field's type");
  }
}

template <class Message>
Message filled() {
  Message message;
  fill_fields(message);
  return message;
}

// Its signature is the statement itself.
struct EchoSigner final : Signer {
  KeyId key() override { return KeyId::unknown; }
  Bytes sign(ByteView statement) override { return last = statement; }
  bool verify(const std::string&, ByteView, ByteView) override { return false; }

  Bytes last;
};

inline std::vector<std::pair<const char*, Bytes>> signed_samples() {
  EchoSigner signer;
  const auto of = [&](auto message, auto... epoch) {
    sign(signer, epoch..., message);
    return signer.last;
  };
  const auto of_put = [&](auto body) {
    pb::Request put;
    put.set_owner(1);
    put.set_epoch(2);
    fill_fields(*std::invoke(body, put), kFirstAddedField);
    return of(put);
  };
  pb::SignedIncarnation departure;
  departure.set_node(1);
  departure.set_number(1);
  departure.set_nonce(2);
  departure.set_starts("starts");
  pb::Catalog::Segment entry;
  fill_fields(entry, kFirstAddedField);
  CatalogSum entries;
  entries.add(digest_of_entry(entry));
  sim::PlainOperatorKey operator_key;
  return {
      {"epoch", sign_epoch(signer, Epoch{1}).signature()},
      {"counter", of(filled<pb::CommitCounter>(), Epoch{1})},
      {"manifest", of(filled<pb::SealedManifest>())},
      {"catalog", of(filled<pb::Catalog>())},
      {"catalog_entries", entries.digest()},
      {"floor", of(filled<pb::CatalogFloor>())},
      {"disk_record", of(filled<pb::DiskRecord>())},
      {"member", of(filled<pb::PoolMember>())},
      {"put_segment", of_put(&pb::Request::mutable_put_segment)},
      {"refill_segment", of_put(&pb::Request::mutable_refill_segment)},
      {"generation", sign_generation(signer, {Epoch{1}, 2}, {Epoch{3}, 4},
                                     {digest_of({"refilled"}), digest_of({"masked"})})},
      {"receipt", sign_receipt(signer, filled<pb::HostSignature>())},
      {"departure", of(departure)},
      {"order", sign_order(operator_key, pb::Order::RETIRE, "host/1")->signature()},
  };
}

}  // namespace tierswap
