#include "host/pager/reference_counter.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <memory>
#include <ranges>

#include "host/pager/page_holder.h"
#include "host/pager/tuning.h"

namespace tierswap {
namespace {

const std::initializer_list<unsigned char> kObjectFile = {
#include "reference_counter.bpf.inc"
};

std::unexpected<Error> cannot(const char* action, int error = errno) {
  const bool may_pass = error == EMFILE || error == ENFILE || error == ENOMEM || error == EAGAIN;
  return fail(may_pass ? Code::unreachable : Code::invalid,
              fail_errno(std::string("cannot ") + action, error).error().message);
}

}  // namespace

Result<const ReferenceCounter*> ReferenceCounter::get() {
  static const Result<ReferenceCounter> counter = load();
  if (!counter) return fail(counter);
  return &*counter;
}

Result<ReferenceCounter> ReferenceCounter::load() {
  ::libbpf_set_print(nullptr);
  const std::unique_ptr<bpf_object, decltype(&::bpf_object__close)> object(
      ::bpf_object__open_mem(kObjectFile.begin(), kObjectFile.size(), nullptr),
      ::bpf_object__close);
  if (!object || ::bpf_object__load(object.get()) != 0) {
    return errno == ESRCH ? fail(Code::invalid, "cannot load a BPF program: the kernel has no BTF")
                          : cannot("load a BPF program");
  }
  const int program = ::bpf_program__fd(::bpf_object__next_program(object.get(), nullptr));
  ReferenceCounter counter(Fd(::fcntl(program, F_DUPFD_CLOEXEC, 0)));
  if (!counter.program_) return cannot("keep a BPF program");
  if (const Result<> works = counter.try_out(); !works) return fail(works);
  return counter;
}

// A later kernel may count in another way. So a page must show exactly the one reference that it is
// given, with no mapping, one, and two. Any one page may have a passing reference too.
Result<> ReferenceCounter::try_out() const {
  constexpr uint64_t kBytes = tuning::kListedPagesPerCore * kPageSize;
  for (const int mapped : {0, 1, 2}) {
    const Result<Fd> file = create_memfd("tierswap-trial", kBytes);
    if (!file) return cannot("make a memfd");
    std::vector<Mapping> aliases;
    while (aliases.size() < 2) {
      Result<Mapping> alias = Mapping::without_huge_pages(*file, kBytes);
      if (!alias || ::madvise(alias->as<char>(), kBytes, MADV_POPULATE_WRITE) != 0)
        return cannot("map a page");
      aliases.push_back(std::move(*alias));
    }
    aliases.resize(mapped);
    const PageHolder holder(*file);
    if (!holder.works()) return cannot("hold a page");
    const auto counts_right = [&](PageNo page) {
      std::optional<int> held;
      return others(*file, page) == 0 &&
             holder.while_held(page, [&] { held = others(*file, page); }) && held == 1;
    };
    if (std::ranges::none_of(std::views::iota(0U, tuning::kListedPagesPerCore), counts_right))
      return fail(Code::invalid, "cannot make sense of this kernel's counts of references");
  }
  return {};
}

// The program's last function describes its arguments and its result.
std::vector<std::optional<int>> ReferenceCounter::others(const Fd& memory,
                                                         std::span<const PageNo> pages) const {
  constexpr size_t kPagesPerCall = 8;
  std::vector<std::optional<int>> counts(pages.size());
  for (size_t first = 0; first < pages.size(); first += kPagesPerCall) {
    const std::span part = pages.subspan(first, std::min(kPagesPerCall, pages.size() - first));
    std::array<uint64_t, 2 + kPagesPerCall> arguments{static_cast<uint64_t>(memory.get()),
                                                      part.size()};
    std::ranges::copy(part, arguments.begin() + 2);
    bpf_test_run_opts run{};
    run.sz = sizeof run;
    run.ctx_in = arguments.data();
    run.ctx_size_in = sizeof arguments;
    if (::bpf_prog_test_run_opts(program_.get(), &run) != 0) continue;
    for (size_t i = 0; i < part.size(); ++i) {
      if (const int code = static_cast<int>(run.retval >> 4 * i & 15)) counts[first + i] = code - 1;
    }
  }
  return counts;
}

}  // namespace tierswap
