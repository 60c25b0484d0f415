#include "attach/preload/qemu_value.h"

#include <array>
#include <cstdlib>
#include <cstring>

#include "attach/preload/qemu_memory.h"

namespace tierswap::preload {
namespace {

// As in QEMU's include/qobject. Each entry is followed by a link backwards.
template <int kTypeNumber, class Contents>
struct Object {
  static constexpr int kType = kTypeNumber;
  int type;
  size_t references;
  Contents contents;
};
struct DictEntry {
  const char* key;
  void* value;
  DictEntry* next;
};
struct Buckets {
  size_t size;
  std::array<DictEntry*, 512> first;
};
struct ListEntry {
  void* value;
  ListEntry* next;
};
using String = Object<3, char*>;
using Dict = Object<4, Buckets>;
using List = Object<5, ListEntry*>;
using Bool = Object<6, bool>;

template <class T>
T* as(void* object) {
  return peek<int>(object) == T::kType && peek<T>(object) ? static_cast<T*>(object) : nullptr;
}

std::string text_at(const char* text) { return peek<char>(text) ? text : ""; }

}  // namespace

std::string QemuValue::text() const {
  if (const Bool* flag = as<Bool>(object_)) return flag->contents ? "on" : "off";
  const String* string = as<String>(object_);
  return string == nullptr ? "" : text_at(string->contents);
}

std::vector<QemuValue::Member> QemuValue::members() const {
  std::vector<Member> all;
  if (const List* list = as<List>(object_)) {
    for (auto entry = peek<ListEntry>(list->contents); entry; entry = peek<ListEntry>(entry->next))
      all.push_back({"", QemuValue(entry->value)});
  }
  if (const Dict* dict = as<Dict>(object_)) {
    for (const DictEntry* first : dict->contents.first) {
      for (auto entry = peek<DictEntry>(first); entry && all.size() < dict->contents.size;
           entry = peek<DictEntry>(entry->next))
        all.push_back({text_at(entry->key), QemuValue(entry->value)});
    }
  }
  return all;
}

QemuValue QemuValue::operator[](std::string_view key) const {
  for (const Member& member : members()) {
    if (member.key == key) return member.value;
  }
  return QemuValue(nullptr);
}

// GLib allocates with malloc().
void QemuValue::set_text(const std::string& text) const {
  if (String* string = as<String>(object_))
    std::free(std::exchange(string->contents, ::strdup(text.c_str())));  // NOLINT(*-no-malloc)
}

void QemuValue::switch_off() const {
  if (Bool* flag = as<Bool>(object_)) flag->contents = false;
}

}  // namespace tierswap::preload
