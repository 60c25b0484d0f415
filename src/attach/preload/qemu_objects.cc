#include "attach/preload/qemu_objects.h"

#include <cstdlib>
#include <filesystem>
#include <memory>
#include <utility>

#include "attach/preload/qemu_error.h"

namespace qemu {

struct Object;
struct MemoryRegion;
using Accessor = void (*)(Object*, void* visitor, const char* name, void* opaque, void** error);

// The start of an ObjectProperty.
struct Property {
  const char* name;
  const char* type;
  const char* description;
  Accessor get;
  Accessor set;
};

#pragma GCC visibility push(default)
extern "C" {
[[gnu::weak]] Object* object_get_objects_root();
[[gnu::weak]] int object_child_foreach(Object*, int (*visit)(Object*, void*), void*);
[[gnu::weak]] Object* object_dynamic_cast(Object*, const char* type);
[[gnu::weak]] const char* object_get_typename(Object*);
[[gnu::weak]] const char* object_get_canonical_path_component(Object*);
[[gnu::weak]] bool object_property_get_bool(Object*, const char* name, void** error);
[[gnu::weak]] char* object_property_get_str(Object*, const char* name, void** error);
[[gnu::weak]] Object* object_property_get_link(Object*, const char* name, void** error);
[[gnu::weak]] void* object_class_by_name(const char* type);
[[gnu::weak]] Property* object_class_property_find(void* type, const char* name);
[[gnu::weak]] MemoryRegion* host_memory_backend_get_memory(Object*);
[[gnu::weak]] uintptr_t memory_region_get_ram_addr(MemoryRegion*);
[[gnu::weak]] void* memory_region_get_ram_ptr(MemoryRegion*);
}
#pragma GCC visibility pop

}  // namespace qemu

namespace tierswap::preload {
namespace {

using namespace qemu;

DeviceCheck device_check;
Accessor set_link;  // QEMU sets every link with the same function.

bool has_object_model() { return host_memory_backend_get_memory != nullptr; }

// A back end gets its region first, and the region gets its place in the RAM once that is mapped.
std::optional<MemoryBackEnd> describe(Object* object) {
  if (object_dynamic_cast(object, "memory-backend") == nullptr) return std::nullopt;
  MemoryRegion* region = host_memory_backend_get_memory(object);
  if (region == nullptr) return std::nullopt;
  MemoryBackEnd back_end{.id = object_get_canonical_path_component(object),
                         .is_shared = object_property_get_bool(object, "share", nullptr)};
  if (object_dynamic_cast(object, "memory-backend-file") != nullptr) {
    const std::unique_ptr<char, void (*)(void*)> path(
        object_property_get_str(object, "mem-path", nullptr), std::free);
    std::error_code unknown;
    back_end.has_given_file = !std::filesystem::is_directory(path.get(), unknown);
  }
  if (memory_region_get_ram_addr(region) != UINTPTR_MAX)
    back_end.memory = memory_region_get_ram_ptr(region);
  return back_end;
}

void set_memdev(Object* device, void* visitor, const char* name, void* opaque, void** error) {
  set_link(device, visitor, name, opaque, error);
  if (*error != nullptr) return;
  const auto back_end = describe(object_property_get_link(device, name, nullptr));
  if (!back_end) return;
  if (const Result<> fits = device_check(object_get_typename(device), *back_end); !fits)
    set_qemu_error(error, fits.error().message);
}

}  // namespace

std::optional<MemoryBackEnd> back_end_being_mapped() {
  using Found = std::optional<MemoryBackEnd>;
  Found found;
  if (!has_object_model()) return found;
  const auto visit = [](Object* object, void* result) {
    if (Found each = describe(object); each && each->memory == nullptr)
      *static_cast<Found*>(result) = std::move(each);
    return 0;
  };
  object_child_foreach(object_get_objects_root(), visit, &found);
  return found;
}

void check_plugged_devices(DeviceCheck check) {
  if (!has_object_model()) return;
  device_check = check;
  for (const char* driver : {"pc-dimm", "ivshmem-plain"}) {
    void* type = object_class_by_name(driver);
    if (Property* memdev = type == nullptr ? nullptr : object_class_property_find(type, "memdev"))
      set_link = std::exchange(memdev->set, set_memdev);
  }
}

}  // namespace tierswap::preload
