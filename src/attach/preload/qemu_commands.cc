#include "attach/preload/qemu_commands.h"

#include <link.h>

#include <algorithm>
#include <array>
#include <map>
#include <span>
#include <vector>

#include "attach/preload/qemu_memory.h"

namespace tierswap::preload {
namespace {

using Word = char*;
using Words = std::span<Word>;

// The parts of the main program.
struct Image {
  std::vector<Words> constants;  // With its code.
  std::vector<Words> variables;

  bool is_constant(const void* address) const {
    return std::ranges::any_of(constants, [&](Words part) {
      return address >= part.data() && address < part.data() + part.size();
    });
  }
};

Image read_image() {
  Image image;
  const auto read_first = [](dl_phdr_info* program, size_t, void* result) {
    const std::span segments(program->dlpi_phdr, program->dlpi_phnum);
    // The start of the writable segment is protected once it has been relocated.
    const auto relocated = std::ranges::find(segments, PT_GNU_RELRO, &ElfW(Phdr)::p_type);
    for (const ElfW(Phdr) & segment : segments) {
      if (segment.p_type != PT_LOAD || (segment.p_flags & PF_R) == 0) continue;
      const bool is_writable = (segment.p_flags & PF_W) != 0;
      uintptr_t first = segment.p_vaddr;
      const uintptr_t end = first + segment.p_memsz;
      if (is_writable && relocated != segments.end())
        first = std::clamp<uintptr_t>(relocated->p_vaddr + relocated->p_memsz, first, end);
      first -= first % sizeof(Word);
      Image& found = *static_cast<Image*>(result);
      (is_writable ? found.variables : found.constants)
          // NOLINTNEXTLINE(*-int-to-ptr)
          .emplace_back(reinterpret_cast<Word*>(program->dlpi_addr + first),
                        (end - first) / sizeof(Word));
    }
    return 1;
  };
  ::dl_iterate_phdr(read_first, &image);
  return image;
}

// Where each command's handler is, by its name.
using Handlers = std::map<std::string_view, Word*>;

// A list of QMP's commands is a pointer to the first, and one to the last link. A command begins
// with its name and its handler. Its link lies further on, at a place that differs between
// versions: a pointer to the next command, and one back to the link before.
Handlers read_qmp_list(const Image& image, Word* head) {
  using Command = std::array<Word, 8>;
  Handlers list;
  for (Word* link = head; link[0] != nullptr;) {
    const std::optional<Command> command = peek<Command>(link[0]);
    if (!command || !image.is_constant((*command)[0]) || !image.is_constant((*command)[1]))
      return {};
    const auto back = std::find(command->begin() + 3, command->end(), reinterpret_cast<Word>(link));
    if (back == command->end()) return {};
    auto* const words = reinterpret_cast<Word*>(link[0]);
    list.emplace(words[0], &words[1]);
    link = &words[back - command->begin() - 1];
  }
  return list;
}

Handlers find_qmp_commands() {
  const Image image = read_image();
  for (const Words part : image.variables) {
    for (size_t at = 0; at + 1 < part.size(); ++at) {
      if (part[at] == nullptr || part[at + 1] == nullptr || image.is_constant(part[at])) continue;
      if (Handlers list = read_qmp_list(image, &part[at]); list.contains("query-status"))
        return list;
    }
  }
  return {};
}

}  // namespace

QmpHandler* find_qmp_handler(std::string_view command) {
  static const Handlers all = find_qmp_commands();
  const auto found = all.find(command);
  return found == all.end() ? nullptr : reinterpret_cast<QmpHandler*>(found->second);
}

// HMP's commands are an array. Each begins with its name, the types of its arguments, their usage
// and its help. Its flags, which may be null, and its handler follow.
HmpHandler* find_hmp_handler(std::string_view command) {
  constexpr size_t kTexts = 4;
  constexpr size_t kHandler = 5;
  const Image image = read_image();
  const auto is_constant = [&](Word word) { return word != nullptr && image.is_constant(word); };
  for (const Words part : image.variables) {
    for (size_t at = 0; at + kHandler < part.size(); ++at) {
      if (std::ranges::all_of(part.subspan(at, kTexts), is_constant) &&
          is_constant(part[at + kHandler]) && command == part[at] &&
          std::string_view(part[at + 1]).contains(':'))
        return reinterpret_cast<HmpHandler*>(&part[at + kHandler]);
    }
  }
  return nullptr;
}

}  // namespace tierswap::preload
