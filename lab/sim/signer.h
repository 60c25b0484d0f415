// A cheap stand-in for signatures: a checksum of the signer's name and the statement. Anybody could
// work it out, so a test forges only with the signer of a node whose key it means to have stolen.
#pragma once

#include "format/checksum.h"
#include "format/plain.h"
#include "io/signer.h"

namespace tierswap::sim {

class ChecksumSigner final : public Signer {
 public:
  explicit ChecksumSigner(std::string name) : name_(std::move(name)) {}

  KeyId key() override { return key_; }
  void set_key(KeyId key) { key_ = key; }

  Bytes sign(ByteView statement) override { return signature_of(name_, statement); }
  bool verify(const std::string& name, ByteView statement, ByteView signature) override {
    return signature == signature_of(name, statement);
  }

 private:
  static Bytes signature_of(const std::string& name, ByteView statement) {
    return Bytes(view_of(checksum(statement, checksum(name))));
  }

  std::string name_;
  KeyId key_ = KeyId::unknown;
};

}  // namespace tierswap::sim
