// Asks the other members what they hold at a revision. That finds a database which its own seal and
// log cannot fault: one that was wrong before it was sealed, or that etcd has once misread.
#pragma once

#include "etcd/database_seal.h"
#include "etcd/peer.h"

namespace tierswap {

// Counts the members by the digest that they have at the seal's revision. Only those count that
// have a quorum in the seal's term, since any other may be of another history. If they have never
// reached that revision, the digest is one that no database has. Call it after EtcdPeer::ask_all().
Task<std::map<uint64_t, size_t>> poll_digests(std::span<EtcdPeer> peers, DatabaseSeal seal,
                                              Duration timeout);

}  // namespace tierswap
