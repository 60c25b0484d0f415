// A guest may send any hello, with any descriptors, and with anything in its pager state.
#include <fuzzer/FuzzedDataProvider.h>
#include <sys/socket.h>

#include "host/pager/linux_guest_memory.h"
#include "io/linux/linux_loop.h"

using namespace tierswap;

namespace {

constexpr uint32_t kPages = 64;

template <class T>
void maybe_garble(T& value, FuzzedDataProvider& input) {
  if (input.ConsumeBool()) input.ConsumeData(&value, sizeof value);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static LinuxLoop loop;
  FuzzedDataProvider input(data, size);
  const Fd memory = create_memfd("memory", kPages * kPageSize).value();
  const Fd pager_state = create_memfd("pager_state", attach::pager_state_bytes(kPages)).value();
  const Fd bits = create_memfd("bits", attach::bitmap_bytes(kPages)).value();
  const Mapping mapping = Mapping::of(memory, kPages * kPageSize).value();
  attach::Hello hello{.address = mapping.address(), .pages = kPages};
  const Result<Userfaultfd> faults = Userfaultfd::create({hello.address, kPages}, false);
  std::array<int, 2> ends{};
  ensure(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0, "there are sockets");
  const Fd guest(ends[0]);
  const Fd daemon(ends[1]);

  const std::array held{memory.get(), faults ? faults->fd() : bits.get(), pager_state.get()};
  std::vector<int> sent(held.begin(), held.end() - input.ConsumeIntegralInRange(0, 2));
  for (int& fd : sent) fd = input.ConsumeBool() ? input.PickValueInArray(held) : fd;
  maybe_garble(hello.magic, input);
  maybe_garble(hello.address, input);
  maybe_garble(hello.pages, input);
  const Bytes junk = input.ConsumeRandomLengthString(1024);
  std::ignore =
      ::write(input.ConsumeBool() ? guest.get() : pager_state.get(), junk.data(), junk.size());
  ensure(attach::send_hello(guest, hello, sent).has_value(), "the hello is sent");

  if (Result<attach::Request> request = attach::receive_hello(daemon)) {
    Watch watch(loop, daemon.get());
    pb::VmSpec vm;
    vm.set_id(1);
    const auto adopted = LinuxGuestMemory::adopt({daemon, watch}, std::move(*request), vm);
    for (const PageRange run : adopted ? (*adopted)->present() : std::vector<PageRange>()) {
      ensure(run.end() <= (*adopted)->pages(), "only the guest's own pages are present");
    }
  }
  ::shutdown(guest.get(), SHUT_WR);
  std::ignore = attach::receive_free(daemon);  // These parse whatever is left.
  std::ignore = attach::receive_notice(daemon);
  return 0;
}
