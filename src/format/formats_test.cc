// Fails when a format changes while its version stays the same. tests/fingerprints.txt has a
// fingerprint of each part of each version, and `make fingerprints` adds those of a new version.
//
// A schema's fingerprint covers what decides its encoding, and a binary layout's covers a fixed
// sample. So comments, names and the code that writes them may change freely.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "attach/protocol.h"
#include "base/versions.h"
#include "format/checksum.h"
#include "format/frame.h"
#include "format/host.pb.h"
#include "format/manifest.h"
#include "format/messages.pb.h"
#include "format/plain.h"
#include "format/pool.pb.h"
#include "format/registry.pb.h"
#include "format/segment.h"
#include "host/index/page_location.h"
#include "journal/superblock.h"
#include "pool/witness/record_ring.h"
#include "registry/test_signed_samples.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;
using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::FileDescriptor;

// By format, version and part, such as "disk 2 record".
using Fingerprints = std::map<std::string, std::string>;

// The versions that the last release has. Their fingerprints, and all earlier ones, are final.
const std::map<std::string, uint32_t> kLastReleased = {
    {"disk", 9}, {"protocol", 8}, {"registry", 4}, {"hello", 4}, {"signed", 1}};

// Names are part of JSON, but not of the binary encoding.
enum class Encoding : uint8_t { binary, json };

std::string joined(const std::multiset<std::string>& parts) {
  return fmt::format("{{{}}}", fmt::join(parts, ";"));
}

std::string describe(const Descriptor& message, Encoding encoding) {
  const auto name_of = [&](const auto& it) { return encoding == Encoding::json ? it.name() : ""; };
  std::multiset<std::string> fields;
  for (int i = 0; i < message.field_count(); ++i) {
    const FieldDescriptor& field = *message.field(i);
    std::string text =
        fmt::format("{} {} {} {} {}", field.number(), name_of(field), field.type_name(),
                    field.is_repeated(), field.containing_oneof() != nullptr);
    if (field.message_type()) text += describe(*field.message_type(), encoding);
    for (int j = 0; field.enum_type() && j < field.enum_type()->value_count(); ++j) {
      const auto& value = *field.enum_type()->value(j);
      text += fmt::format(" {}={}", name_of(value), value.number());
    }
    fields.insert(text);
  }
  return joined(fields);
}

// With every message that the file's own ones contain.
std::string describe(const FileDescriptor& file, Encoding encoding = Encoding::binary) {
  std::multiset<std::string> messages;
  for (int i = 0; i < file.message_type_count(); ++i) {
    messages.insert(describe(*file.message_type(i), encoding));
  }
  return joined(messages);
}

template <class Message>
const FileDescriptor& file_of() {
  return *Message::descriptor()->file();
}

Bytes sample_record() {
  return RecordCipher("a host's secret", VmId{0x0102030405060708})
      .seal(11, Version{0x1112131415161718}, 13, {"packed contents"});
}

Bytes sample_places() {
  return fmt::format("{} {} {} {}", PageLocation::zero().bits(), PageLocation::lost().bits(),
                     PageLocation::local(ExtentId{3}, 80, 112).bits(),
                     PageLocation::pool(SegmentHandle{3}, 9, 80, 112).bits());
}

// What a compressor writes depends on its library's release, so these are fixed inputs to unpack().
Bytes sample_packed_pages() {
  using namespace std::string_literals;
  const Bytes lz4 = "\x1f-\x01\x00"s + Bytes(15, '\xff') + "\xf6\x50.lz4.";
  const Bytes zstd = "\x28\xb5\x2f\xfd\x60\x00\x0f\x03\x80\x00z"s;
  Bytes pages;
  for (const Bytes& bytes : {Bytes(), Bytes(kPageSize, 'r'), lz4, zstd}) {
    const PackedPage packed{bytes};
    pages += std::to_string(std::to_underlying(packed.form())) + unpacked(packed);
  }
  return pages;
}

Bytes sample_frame() {
  const Bytes frame = encode_frame({.commit = 1,
                                    .previous = 2,
                                    .next_extents = {3, 4},
                                    .ends_commit = true,
                                    .payload = "payload"},
                                   5);
  return frame + std::to_string(link_to(frame));
}

Bytes sample_superblocks() {
  pb::Superblock superblock;
  superblock.set_disk_bytes(kMiB);
  Bytes writes;
  for (const NvmWrite& write : superblock_writes(superblock, kSectorSize)) {
    writes += std::to_string(write.offset) + Bytes(write.data);
  }
  return writes;
}

Bytes sample_hello() {
  const attach::Hello hello{.address = 1, .pages = 2, .resident_limit = 3};
  return fmt::format("{} {} {}", view_of(hello), attach::kRequiredDescriptors,
                     attach::pager_state_bytes(1 << 20));
}

Fingerprints of_this_build() {
  Fingerprints all;
  const auto add = [&](const std::string& format, const char* part, ByteView sample) {
    all[format + " " + part] = fmt::format("{:016x}", checksum(sample));
  };
  const std::string disk = fmt::format("disk {}", kDiskFormat);
  add(disk, "journal.proto", describe(file_of<pb::Commit>()));
  add(disk, "host.proto", describe(file_of<pb::HostChange>()));
  add(disk, "pool.proto", describe(file_of<pb::PoolChange>()));
  add(disk, "superblock", sample_superblocks());
  add(disk, "ledger.proto", describe(file_of<pb::LedgerHead>()));
  add(disk, "record_log",
      RecordRing({0}, kBlockSize, 1).append(2, filled<pb::LoggedRecords>()).at(0).data);
  add(disk, "frame", sample_frame());
  add(disk, "record", sample_record());
  add(disk, "segment",
      encode_segment(slot_key_of("secret"), {Epoch{1}, 2}, {sample_record(), sample_record()}));
  add(disk, "place", sample_places());
  add(disk, "packed_page", sample_packed_pages());
  add(disk, "secret_check", secret_check_value("a host's secret"));
  add(disk, "manifest",
      describe(*pb::Manifest::descriptor(), Encoding::binary) +
          seal_manifest("a host's secret", OwnerId{1}, {Epoch{2}, 3}, {}).tag());

  add(fmt::format("protocol {}", kProtocolVersion), "messages.proto",
      describe(file_of<pb::Request>()));

  const std::string registry = fmt::format("registry {}", kRegistryVersion);
  add(registry, "registry.proto", describe(file_of<pb::DiskRecord>(), Encoding::json));
  add(registry, "VmSpec", describe(*pb::VmSpec::descriptor(), Encoding::json));
  add(registry, "PoolMember", describe(*pb::PoolMember::descriptor(), Encoding::json));

  add(fmt::format("hello {}", attach::Hello::kMagic.back()), "layout", sample_hello());

  // Signatures are stored, and pass between releases, so these have never had a second version.
  for (const auto& [kind, statement] : signed_samples()) add("signed 1", kind, statement);
  return all;
}

fs::path fingerprints_file() { return fs::path(SOURCE_FOLDER) / "tests/fingerprints.txt"; }

Fingerprints read_fingerprints() {
  Fingerprints all;
  std::ifstream file(fingerprints_file());
  for (std::string line; std::getline(file, line);) {
    const size_t space = line.rfind(' ');
    all[line.substr(0, space)] = line.substr(space + 1);
  }
  return all;
}

bool is_released(const std::string& part) {
  std::string format;
  uint32_t version = 0;
  std::istringstream(part) >> format >> version;
  return version <= kLastReleased.at(format);
}

Fingerprints updated(Fingerprints recorded, const Fingerprints& built, bool replaces) {
  for (const auto& [part, fingerprint] : built) {
    if (!is_released(part) && (replaces || !recorded.contains(part))) recorded[part] = fingerprint;
  }
  return recorded;
}

void update_fingerprints(bool replaces) {
  const Fingerprints all = updated(read_fingerprints(), of_this_build(), replaces);
  std::ofstream file(fingerprints_file());
  for (const auto& [part, fingerprint] : all) file << part << ' ' << fingerprint << '\n';
}

TEST(Formats, NoneChangesWithoutItsVersion) {
  if (const char* update = std::getenv("FINGERPRINTS")) {
    update_fingerprints(update == std::string_view("replace"));
  }
  const Fingerprints recorded = read_fingerprints();
  for (const auto& [part, fingerprint] : of_this_build()) {
    if (!recorded.contains(part)) {
      ADD_FAILURE() << part << " is new; run `make fingerprints`";
    } else if (recorded.at(part) != fingerprint) {
      ADD_FAILURE() << part << " has changed; raise that version as docs/formats.md says, and run "
                    << "`make fingerprints`";
    }
  }
}

TEST(Formats, AnUpdateLeavesReleasedVersionsAlone) {
  const Fingerprints recorded = {{"disk 6 frame", "old"}, {"disk 99 frame", "old"}};
  const Fingerprints built = {
      {"disk 6 frame", "new"}, {"hello 4 layout", "new"}, {"disk 99 frame", "new"}};
  EXPECT_EQ(updated(recorded, built, /*replaces=*/false), recorded);
  EXPECT_EQ(updated(recorded, built, /*replaces=*/true),
            (Fingerprints{{"disk 6 frame", "old"}, {"disk 99 frame", "new"}}));
}

TEST(Formats, EverySchemaIsCovered) {
  const std::set<std::string> known = {
      "host",    "journal", "ledger", "messages", "pool", "registry",  // Each has a fingerprint.
      "catalog", "common",  "status",                                  // These are parts of those.
  };
  for (const auto& entry : fs::directory_iterator(fs::path(SOURCE_FOLDER) / "src/format")) {
    if (entry.path().extension() == ".proto")
      EXPECT_TRUE(known.contains(entry.path().stem())) << entry.path();
  }
}

}  // namespace
}  // namespace tierswap
