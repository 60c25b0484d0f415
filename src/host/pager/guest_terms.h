// The terms on which a memory socket is to admit its next guest: the limits that a hello has no
// room for, and whose place the guest takes. The launch server leaves them in a file beside the
// socket, so they outlive the daemon, and the endpoint removes that once it has admitted or refused
// the guest. Any thread may call these.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "format/messages.pb.h"

namespace tierswap {

Result<> leave_terms(const std::string& socket, const pb::GuestTerms& terms);
Result<pb::GuestTerms> read_terms(const std::string& socket);  // `not_found` if there are none.
void remove_terms(const std::string& socket);

// Where a boot sets aside the record of the guest's last run, in case it is refused. The endpoint
// removes that file as it admits the guest. `name` is the guest's, or that of any of its VMs.
std::filesystem::path former_record_path(const std::filesystem::path& socket_folder,
                                         const std::string& name);

// For such files. It replaces one whole, but does not sync it, which would hold up the loop.
Result<> write_message(const std::string& file, const google::protobuf::MessageLite& message);

}  // namespace tierswap
