// Any text may be taken for a config. One that is accepted can be written out and read again.
#include <fstream>

#include "admin/admin_config.h"
#include "etcd/member_config.h"
#include "host/config/host_config.h"
#include "io/linux/scratch_folder.h"
#include "pool/config/pool_node_config.h"

using namespace tierswap;

namespace {

template <class Config>
Result<Config> read(const std::string& text) {
  static const ScratchFolder folder;
  std::ofstream(folder / "fuzz.toml") << text;
  return read_config<Config>(folder / "fuzz.toml");
}

template <class Config>
void read_twice(const std::string& text) {
  const Result<Config> config = read<Config>(text);
  ensure(!config || read<Config>(render_config(*config)), "a written config can be read");
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(data, data + size);
  read_twice<HostConfig>(text);
  read_twice<PoolNodeConfig>(text);
  read_twice<EtcdMemberConfig>(text);
  read_twice<AdminConfig>(text);
  return 0;
}
