// How a member that cannot confirm its disk catches up. It does so with its etcd stopped, so it
// cannot vote meanwhile. It keeps its place in the membership, so a majority is always the same
// number of members, and it keeps its disk until a better one is complete.
//
// Raft is safe if the member starts with a log that has all it ever acknowledged, and if no vote
// that it has forgotten can help to elect a second leader. There are two ways to get there.
//
// If the others have a quorum, it has them commit an entry, and copies a disk that has that entry.
// The entry follows all that this member acknowledged. And a candidate for which it once voted can
// no longer win, because a majority now has an entry that the candidate lacks.
//
// Otherwise it waits to hear from every member, and takes the newest log of all. That has every
// committed entry of which any copy is left. It moves on to a term that no member has reached, so
// its earlier votes are void. The member with the newest log needs only the answers to start, and
// the rest copy from it once it runs. So if all members are up, none waits for ever. Whether that
// may have cost a write is for lost_writes.h to say.
//
// The exception is when most voters know that they have lost data. Acknowledged writes may then
// be only on the missing disks, and it is for an operator to give those up.
#pragma once

#include "etcd/peer.h"
#include "io/rollback_marker.h"

namespace tierswap {

enum class CatchUpEnd : uint8_t {
  caught_up,
  may_found,  // There is nothing to catch up with (founding.h). The era has been noted.
};

struct DoubtfulDisk {
  WaitingMember answer;    // For the other members.
  LogOwner owner;          // Zeros if it has no usable log.
  bool is_current;         // The only doubt is that a peer, when last asked, did not list it.
  RollbackMarker& marker;  // It is erased when the disk is replaced.
};

// Retries until the member's disk is fit to vote from. Fails only if it cannot listen on the peer
// port.
Task<Result<CatchUpEnd>> catch_up(LinuxLoop& loop, const EtcdMemberConfig& config,
                                  std::span<EtcdPeer> peers, DoubtfulDisk disk);

}  // namespace tierswap
