#include "host/pager/guest_terms.h"

#include <fcntl.h>

#include "host/pager/memory_endpoint.h"
#include "io/linux/fd.h"

namespace tierswap {
namespace {

std::string terms_path(const std::string& socket) { return socket + ".terms"; }

}  // namespace

Result<> leave_terms(const std::string& socket, const pb::GuestTerms& terms) {
  return write_message(terms_path(socket), terms);
}

Result<pb::GuestTerms> read_terms(const std::string& socket) {
  const std::string path = terms_path(socket);
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return fail(Code::not_found);
  if (pb::GuestTerms terms; file && terms.ParseFromFileDescriptor(file.get())) return terms;
  return fail(Code::io, fail_errno("cannot read " + path).error().message);
}

void remove_terms(const std::string& socket) { ::unlink(terms_path(socket).c_str()); }

std::filesystem::path former_record_path(const std::filesystem::path& socket_folder,
                                         const std::string& name) {
  return socket_folder / ("former-guest-" + guest_name_of(name));
}

Result<> write_message(const std::string& file, const google::protobuf::MessageLite& message) {
  const std::string draft = file + '~';
  const Fd opened(::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (opened && message.SerializeToFileDescriptor(opened.get()) &&
      ::rename(draft.c_str(), file.c_str()) == 0) {
    return {};
  }
  return fail_errno("cannot write " + file);
}

}  // namespace tierswap
