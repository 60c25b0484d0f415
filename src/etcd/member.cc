// The process becomes etcd itself, so that a signal to it reaches the member.
#include <fcntl.h>

#include "daemon/daemons.h"
#include "daemon/files.h"
#include "daemon/process.h"
#include "etcd/start.h"
#include "etcd/supervisor.h"

namespace tierswap {

Result<> run_etcd_member(const EtcdMemberConfig& config, EtcdOverride order) {
  const Result<Fd> lock = take_lock(node_lock(config.runtime));
  if (!lock) return fail(lock);
  ::fcntl(lock->get(), F_SETFD, 0);  // It passes to etcd.
  raise_file_limit();
  if (::chdir(config.runtime.c_str()) != 0)
    return fail_errno("cannot enter " + config.runtime.string());
  ::unlink(kEtcdSocket);  // etcd will not replace the one that its last run left.
  if (Result<> made = make_private_folder(config.data); !made) return made;
  const Result<EtcdStart> start = choose_start(config, order);
  if (!start) return fail(start);
  const Result<Fd> pipe = start_supervisor(config);
  if (!pipe) return fail(pipe);
  return become(etcd_command(config, *start));
}

}  // namespace tierswap
