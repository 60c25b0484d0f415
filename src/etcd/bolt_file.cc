#include "etcd/bolt_file.h"

#include <cstring>
#include <optional>

namespace tierswap {
namespace {

struct PageHeading {
  enum Kind : uint16_t { branch = 1, leaf = 2 };

  uint64_t number;
  uint16_t kind;
  uint16_t elements;
  uint32_t extra_pages;
};

// An element's key lies `offset` bytes after the element's start, and a value follows its key.
struct BranchElement {
  uint32_t offset;
  uint32_t key_size;
  uint64_t child;
};

struct LeafElement {
  uint32_t is_bucket;
  uint32_t offset;
  uint32_t key_size;
  uint32_t value_size;
};

struct BucketHeading {
  uint64_t root;  // If this is zero, the bucket's only leaf follows the heading.
  uint64_t sequence;
};

struct Meta {
  uint32_t magic;
  uint32_t version;
  uint32_t page_size;
  uint32_t flags;
  BucketHeading buckets;
  uint64_t free_list;
  uint64_t pages;
  uint64_t transaction;
  uint64_t checksum;  // FNV-1a of the fields above.
};

constexpr uint64_t kMetaPages = 2;
constexpr uint64_t kMinPageBytes = 4 * kKiB;
constexpr uint64_t kMaxPageBytes = 64 * kKiB;
constexpr int kMaxDepth = 32;

std::optional<ByteView> slice(ByteView bytes, uint64_t at, uint64_t size) {
  if (at > bytes.size() || size > bytes.size() - at) return {};
  return bytes.substr(at, size);
}

template <class T>
std::optional<T> load(ByteView bytes, uint64_t at) {
  const std::optional<ByteView> found = slice(bytes, at, sizeof(T));
  if (!found) return {};
  T value{};
  std::memcpy(&value, found->data(), sizeof value);
  return value;
}

std::optional<Meta> meta_at(ByteView file, uint64_t page_start) {
  const uint64_t at = page_start + sizeof(PageHeading);
  const std::optional<Meta> meta = load<Meta>(file, at);
  if (!meta) return {};
  uint64_t hash = 0xcbf29ce484222325;
  for (const char byte : file.substr(at, offsetof(Meta, checksum)))
    hash = (hash ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  return hash == meta->checksum && meta->page_size >= kMinPageBytes ? meta : std::nullopt;
}

// bbolt goes by the later of the two that are valid.
std::optional<Meta> current_meta(ByteView file) {
  const std::optional<Meta> first = meta_at(file, 0);
  std::optional<Meta> second = first ? meta_at(file, first->page_size) : std::nullopt;
  for (uint64_t size = kMinPageBytes; !first && !second && size <= kMaxPageBytes; size *= 2)
    second = meta_at(file, size);
  return !first || (second && second->transaction > first->transaction) ? second : first;
}

// Its calls return whether what they have read is sound. No page may be used twice.
class TreeReader {
 public:
  TreeReader(ByteView file, const Meta& meta)
      : file_(file), page_size_(meta.page_size), is_used_(meta.pages) {}

  bool read_tree(uint64_t root, bool holds_buckets, BoltBucket& items, int depth = 0) {
    const std::optional<ByteView> page = take_page(root);
    if (!page || depth > kMaxDepth) return false;
    const PageHeading heading = *load<PageHeading>(*page, 0);
    if (heading.kind != PageHeading::branch) return read_leaf(*page, holds_buckets, items);
    for (uint64_t number = 0; number < heading.elements; ++number) {
      const uint64_t at = sizeof heading + number * sizeof(BranchElement);
      const auto element = load<BranchElement>(*page, at);
      const auto key =
          element ? slice(*page, at + element->offset, element->key_size) : std::nullopt;
      // A wrong key here would send a search to the wrong child.
      const size_t first = items.size();
      if (!key || (first > 0 && *key <= items.back().key) ||
          !read_tree(element->child, holds_buckets, items, depth + 1) ||
          (items.size() > first && items[first].key < *key)) {
        return false;
      }
    }
    return heading.elements > 0;
  }

  bool read_bucket(ByteView value, BoltBucket& items) {
    const auto heading = load<BucketHeading>(value, 0);
    if (!heading) return false;
    if (heading->root != 0) return read_tree(heading->root, false, items);
    return read_leaf(value.substr(sizeof *heading), false, items);
  }

 private:
  std::optional<ByteView> take_page(uint64_t number) {
    if (number < kMetaPages || number >= is_used_.size()) return {};
    const PageHeading heading = *load<PageHeading>(file_, number * page_size_);
    const uint64_t end = number + 1 + heading.extra_pages;
    if (heading.number != number || end > is_used_.size()) return {};
    for (uint64_t page = number; page < end; ++page) {
      if (is_used_[page]) return {};
      is_used_[page] = true;
    }
    return file_.substr(number * page_size_, (end - number) * page_size_);
  }

  static bool read_leaf(ByteView page, bool holds_buckets, BoltBucket& items) {
    const auto heading = load<PageHeading>(page, 0);
    if (!heading || heading->kind != PageHeading::leaf) return false;
    for (uint64_t number = 0; number < heading->elements; ++number) {
      const uint64_t at = sizeof *heading + number * sizeof(LeafElement);
      const auto element = load<LeafElement>(page, at);
      if (!element || element->is_bucket != uint32_t{holds_buckets}) return false;
      const auto key = slice(page, at + element->offset, element->key_size);
      const auto value = slice(page, at + element->offset + element->key_size, element->value_size);
      if (!key || !value || key->empty() || (!items.empty() && *key <= items.back().key))
        return false;
      items.push_back({*key, *value});
    }
    return true;
  }

  ByteView file_;
  uint64_t page_size_;
  std::vector<bool> is_used_;
};

}  // namespace

Result<std::map<ByteView, BoltBucket>> read_buckets(ByteView file) {
  const std::optional<Meta> meta = current_meta(file);
  if (!meta) return fail(Code::corrupt, "both of its meta pages are bad");
  if (meta->pages > file.size() / meta->page_size) return fail(Code::corrupt, "it is cut short");
  TreeReader reader(file, *meta);
  BoltBucket list;
  if (!reader.read_tree(meta->buckets.root, true, list))
    return fail(Code::corrupt, "its list of buckets is malformed");
  std::map<ByteView, BoltBucket> buckets;
  for (const auto& [name, value] : list) {
    if (!reader.read_bucket(value, buckets[name]))
      return fail(Code::corrupt, "a page of one of its buckets is malformed");
  }
  return buckets;
}

bool has_bad_meta_page(ByteView file) {
  const std::optional<Meta> first = meta_at(file, 0);
  return !first || !meta_at(file, first->page_size);
}

}  // namespace tierswap
