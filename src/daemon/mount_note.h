// Tells a disk that is not mounted from one that was emptied. Both leave an empty data folder, and
// a node that starts on an empty folder gives up its real disk with its first change.
//
// A small file, the mount note, records the mount that the data folder was last on. It must survive
// a reboot, which is when mounts go missing, and so lies beside the config. If that is on the same
// mount as the data, no note is needed and none is written.
#pragma once

#include "daemon/config.h"

namespace tierswap {

// Fails if the data folder is not where the note says. Call it before anything is made in that
// folder.
Result<> check_mount(const StorageConfig& config);

// Writes the note if there is none. Call it once the NVM is open, so that a start with a mistaken
// config leaves nothing behind.
void note_first_mount(const StorageConfig& config);

// Brings the note up to date. Call it once the node has accepted the NVM file as its own, so that a
// disk which it refuses never takes the place of the real one.
void note_mount(const StorageConfig& config);

}  // namespace tierswap
