#include "host/pool_client/reply_unless.h"

#include "base/rare_path.h"
#include "host/pool_client/tuning.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

struct OpenCall {
  explicit OpenCall(Loop& loop) : ended(loop) {}

  Signal ended;
  std::optional<pb::Reply> reply;
};

Task<> finish(Task<pb::Reply> call, std::shared_ptr<OpenCall> open) {
  open->reply = co_await call;
  open->ended.notify();
}

}  // namespace

Task<pb::Reply> reply_unless(Loop& loop, Scope& scope, Task<pb::Reply> call,
                             std::function<bool()> is_in_vain) {
  const auto open = std::make_shared<OpenCall>(loop);
  scope.spawn(finish(std::move(call), open));
  for (const std::optional<pb::Reply>& reply = open->reply;;) {
    if (reply) co_return *reply;
    if (is_in_vain()) break;
    co_await open->ended.wait_for(tuning::kUploadCheckInterval);
  }
  rare_path<"host: a permit or a refill is no longer awaited">();
  co_return error_reply({Code::unreachable, "the pool node is silent or too slow"});
}

}  // namespace tierswap
