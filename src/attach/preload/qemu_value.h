// An argument of a monitor's command, which QEMU calls a QObject. It is for QEMU's main thread,
// while the command runs.
//
// A QEMU without modules exports no function, so this knows the layouts, which are the same from
// QEMU 6.2 to 11.2. It follows no pointer unchecked, and takes any other layout for an empty value.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tierswap::preload {

class QemuValue {
 public:
  struct Member;

  explicit QemuValue(void* object) : object_(object) {}

  // A string, or a boolean as "on" or "off". Empty for any other value.
  std::string text() const;
  // Of a dictionary, or of a list, whose keys are empty.
  std::vector<Member> members() const;
  // An empty value if there is none.
  QemuValue operator[](std::string_view key) const;

  // Each does nothing to a value of another type.
  void set_text(const std::string& text) const;
  void switch_off() const;

 private:
  void* object_;
};

struct QemuValue::Member {
  std::string key;
  QemuValue value;
};

}  // namespace tierswap::preload
