// The interface to signatures. A connection shows who is speaking, and a signature shows who made a
// statement that another node passes on or has kept. Any thread may sign and verify.
#pragma once

#include <string>

#include "base/ids.h"
#include "base/units.h"
#include "io/unusable_evidence.h"

namespace tierswap {

class Signer {
 public:
  static constexpr size_t kMaxSignatureBytes = 2 * kKiB;

  virtual ~Signer() = default;

  // The one that this node has now.
  virtual KeyId key() = 0;

  // With this node's key. The statement must say what kind it is, so that it cannot pass for
  // another.
  virtual Bytes sign(ByteView statement) = 0;

  // Whether a key that this cluster's authority has certified as `name` signed the statement. It
  // stays true when that certificate is renewed, expires or is revoked: a host must recover from a
  // catalog that it signed with its former key.
  virtual bool verify(const std::string& name, ByteView statement, ByteView signature) = 0;

  UnusableEvidence
      unusable_answers;  // Of pool nodes to a starting host; see registry/signatures.h.
};

}  // namespace tierswap
