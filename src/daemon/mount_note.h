// Tells a disk that is not mounted from one that was emptied. Both leave an empty data folder, and
// a start on that gives up the real disk for good.
//
// The note names the mount that the data was last on. It lies on another one, or it is not needed,
// and must outlive a reboot, which is when mounts go missing.
#pragma once

#include "daemon/config.h"

namespace tierswap {

// Fails if the data folder is not where the note says, and otherwise brings the note up to date.
// Call it before anything is made in that folder.
Result<> check_mount(const StorageConfig& config);

}  // namespace tierswap
