#include "attach/protocol.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/sockios.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

namespace tierswap::attach {
namespace {

struct NoticeMessage {
  uint8_t code = 0;  // Zero, or else the Code of an error.
  Notice::Kind kind{};
  uint16_t unused = 0;
  PageRange pages;
  std::array<char, 500> text{};
};

// As the kernel counts them. A socket's buffer is several times as large.
constexpr int kMaxUnreadNoticeBytes = 32 * kKiB;

// A hello and its descriptors, as sendmsg() and recvmsg() want them.
struct HelloMessage {
  explicit HelloMessage(Hello& hello) : body{&hello, sizeof hello} {}

  iovec body;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxDescriptors * sizeof(int))> control{};
  msghdr header{.msg_iov = &body,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

std::vector<Fd> descriptors_in(msghdr& header) {
  std::vector<Fd> descriptors;
  const cmsghdr* rights = CMSG_FIRSTHDR(&header);
  if (rights == nullptr || rights->cmsg_type != SCM_RIGHTS) return descriptors;
  for (size_t at = 0; CMSG_LEN(at + sizeof(int)) <= rights->cmsg_len; at += sizeof(int)) {
    int fd = -1;
    std::memcpy(&fd, CMSG_DATA(rights) + at, sizeof fd);
    descriptors.emplace_back(fd);
  }
  return descriptors;
}

}  // namespace

Result<> send_hello(const Fd& socket, const Hello& hello, const std::vector<int>& descriptors) {
  ensure(descriptors.size() <= kMaxDescriptors, "the descriptors fit");
  Hello body = hello;
  HelloMessage message(body);
  const size_t length = descriptors.size() * sizeof(int);
  cmsghdr* rights = CMSG_FIRSTHDR(&message.header);
  rights->cmsg_len = CMSG_LEN(length);
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::ranges::copy(descriptors, reinterpret_cast<int*>(CMSG_DATA(rights)));
  message.header.msg_controllen = CMSG_SPACE(length);
  if (::sendmsg(socket.get(), &message.header, MSG_NOSIGNAL) != sizeof hello) {
    return fail(Code::unreachable,
                fail_errno("cannot send the hello to the host daemon").error().message);
  }
  return {};
}

Result<Request> receive_hello(const Fd& socket) {
  Request request;
  HelloMessage message(request.hello);
  const ssize_t length = ::recvmsg(socket.get(), &message.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (length < 0) return fail(Code::unreachable, "the guest's hello did not arrive");
  request.descriptors = descriptors_in(message.header);
  const Hello& hello = request.hello;
  if (length != sizeof hello || hello.magic != Hello::kMagic) {
    return fail(Code::invalid,
                fmt::format("unknown hello: this daemon speaks only version {} of the attach "
                            "protocol; use the same tierswap for guest and daemon",
                            Hello::kMagic.back()));
  }
  if ((message.header.msg_flags & MSG_CTRUNC) != 0) {
    return fail(Code::unreachable, "the host daemon could not take the guest's descriptors");
  }
  if (request.descriptors.size() < kRequiredDescriptors || hello.address % kPageSize != 0) {
    return fail(Code::invalid, "the hello lacks descriptors, or its address is not page-aligned");
  }
  return request;
}

void send_notice(const Fd& socket, const Result<Notice>& notice) {
  NoticeMessage message;
  if (notice) {
    message.kind = notice->kind;
    message.pages = notice->pages;
  } else {
    message.code = std::to_underlying(notice.error().code);
    notice.error().message.copy(message.text.data(), message.text.size());
  }
  ::send(socket.get(), &message, sizeof message, MSG_DONTWAIT | MSG_NOSIGNAL);
}

Result<Notice> receive_notice(const Fd& socket) {
  NoticeMessage message;
  if (TEMP_FAILURE_RETRY(::recv(socket.get(), &message, sizeof message, MSG_WAITALL)) !=
      sizeof message) {
    return fail(Code::unreachable, "the host daemon hung up");
  }
  if (message.code == 0) return Notice{message.kind, message.pages};
  return fail(Code{message.code}, {message.text.begin(), std::ranges::find(message.text, '\0')});
}

bool has_backlog(const Fd& socket) {
  int unread = 0;
  return ::ioctl(socket.get(), SIOCOUTQ, &unread) != 0 || unread > kMaxUnreadNoticeBytes;
}

void send_free(const Fd& socket, PageRange pages) {
  TEMP_FAILURE_RETRY(::send(socket.get(), &pages, sizeof pages, MSG_NOSIGNAL));
}

Result<PageRange> receive_free(const Fd& socket) {
  PageRange pages;
  const ssize_t length = ::recv(socket.get(), &pages, sizeof pages, MSG_DONTWAIT);
  if (length == sizeof pages) return pages;
  if (length > 0) return fail(Code::invalid, "the guest sent a part of a message");
  return fail(length < 0 && errno == EAGAIN ? Code::not_found : Code::unreachable);
}

// A hypervisor may only read the file, whose size means something to the daemon. So flock() keeps
// other guests out, and the read lock is for is_locked(), which must not take a lock to find out.
Result<> take_lock(const Fd& file) {
  const struct flock whole{.l_type = F_RDLCK};
  if (::flock(file.get(), LOCK_EX | LOCK_NB) == 0 && ::fcntl(file.get(), F_OFD_SETLK, &whole) == 0)
    return {};
  if (errno == EWOULDBLOCK) return fail(Code::conflict);
  return fail_errno("cannot lock it (AppArmor must allow `rwk`)");
}

bool is_locked(const Fd& file) {
  struct flock whole{.l_type = F_WRLCK};
  return ::fcntl(file.get(), F_OFD_GETLK, &whole) != 0 || whole.l_type != F_UNLCK;
}

}  // namespace tierswap::attach
