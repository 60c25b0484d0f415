// For tests whose guest speaks the attach protocol by itself.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include "attach/memfd.h"
#include "attach/protocol.h"
#include "attach/userfaultfd.h"
#include "host/pager/endpoint_fixture_test.h"

namespace tierswap {

// A guest that keeps its own descriptors, and can misuse them.
struct RawGuest {
  explicit RawGuest(uint32_t pages, void* address = nullptr)
      : memory(create_memfd("test", pages * kPageSize).value()),
        pager_state(create_memfd("test", attach::pager_state_bytes(pages)).value()),
        mapping(Mapping::of(memory, pages * kPageSize, address).value()),
        hello{.address = mapping.address(), .pages = pages, .resident_limit = pages / 4},
        faults(Userfaultfd::create({hello.address, pages}, false).value()),
        descriptors{memory.get(), faults.fd(), pager_state.get()} {}

  void connect(const std::string& path) {
    sockaddr_un address{.sun_family = AF_UNIX};
    path.copy(address.sun_path, path.size());
    socket = Fd(::socket(AF_UNIX, SOCK_STREAM, 0));
    ASSERT_EQ(::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
  }

  Result<attach::Notice> attach(const std::string& path) {
    connect(path);
    EXPECT_TRUE(attach::send_hello(socket, hello, descriptors));
    return attach::receive_notice(socket);
  }

  volatile char& byte(PageNo page) const { return *mapping.as<char>(page * kPageSize); }

  // One pass may not be enough, since the evictor spares some of the pages that are mapped.
  void fill_until_absent(PageNo wanted) const {
    const auto offset = static_cast<off_t>(wanted * kPageSize);
    byte(wanted) = 1;
    while (::lseek(memory.get(), offset, SEEK_DATA) == offset) {
      for (PageNo page = 0; page < hello.pages; ++page) {
        if (page != wanted) byte(page) = 1;
      }
    }
  }

  Fd memory;
  Fd pager_state;
  Mapping mapping;
  attach::Hello hello;
  Userfaultfd faults;
  std::vector<int> descriptors;
  Fd socket;
};

class MemoryEndpointTest : public EndpointFixture {
 protected:
  // The stopped guest is left waiting, so the test lets it go by filling the page itself.
  Error expect_stop(RawGuest& guest, PageNo page) {
    std::jthread load([&] { std::ignore = char{guest.byte(page)}; });
    auto reply = attach::receive_notice(guest.socket);
    while (reply) reply = attach::receive_notice(guest.socket);
    std::ignore = guest.faults.copy(page, Bytes(kPageSize, 'x'));
    guest.faults.wake({page, 1});
    return reply.error();
  }
};

}  // namespace tierswap
