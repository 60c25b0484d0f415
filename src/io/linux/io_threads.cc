#include "io/linux/io_threads.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <set>
#include <thread>

#include "io/linux/tls_context.h"
#include "io/linux/tuning.h"

namespace tierswap {

struct IoThreads::Thread {
  Thread(std::shared_ptr<TlsKeys> keys, Traffic traffic) : keys(std::move(keys)), traffic(traffic) {
    const std::scoped_lock lock(all_mutex);
    all.insert(this);
  }
  ~Thread() {
    loop.stop();
    const std::scoped_lock lock(all_mutex);
    all.erase(this);
  }

  static inline std::mutex all_mutex;
  static inline std::set<const Thread*> all;

  std::shared_ptr<TlsKeys> keys;
  const Traffic traffic;
  LinuxLoop loop;
  std::jthread thread{[this] {
    ::pthread_setname_np(::pthread_self(), traffic == Traffic::bulk ? "bulk" : "urgent");
    loop.set_workers(tuning::kWorkersPerIoThread);
    loop.run();
  }};
};

// The loop's end of a connection that runs on another thread. The real connection is destroyed by
// the last callback that the proxy posts there, so the earlier ones can use it.
class IoThreads::Proxy final : public Connection {
 public:
  Proxy(LinuxLoop& loop, std::shared_ptr<Thread> thread, std::unique_ptr<TlsConnection> real)
      : loop_(loop),
        thread_(std::move(thread)),
        real_(std::move(real)),
        peer_expiry_(real_->peer_expiry()),
        protocol_(real_->protocol()) {}

  ~Proxy() override {
    inbox_->proxy = nullptr;
    thread_->loop.post_from_any_thread([real = std::move(real_)] {});
  }

  const std::string& peer() const override { return real_->peer(); }
  std::optional<std::chrono::sys_seconds> peer_expiry() const override { return peer_expiry_; }
  uint32_t protocol() const override { return protocol_; }

  void start(Callbacks callbacks) override {
    inbox_->callbacks = std::move(callbacks);
    const auto on_message = [&loop = loop_, &real = *real_, inbox = inbox_](Bytes message) {
      if ((inbox->bytes += cost_of(message)) > tuning::kMaxUndeliveredBytes) real.pause();
      post_behind_io(loop, [inbox, message = std::move(message)]() mutable {
        inbox->deliver(std::move(message));
      });
    };
    const auto on_close = [&loop = loop_, inbox = inbox_] {
      post_behind_io(loop, [inbox] {
        if (inbox->proxy) inbox->callbacks.on_close();
      });
    };
    const auto on_progress = [&loop = loop_, inbox = inbox_] {
      post_behind_io(loop, [inbox] {
        if (inbox->proxy) inbox->callbacks.on_progress();
      });
    };
    on_thread([=](TlsConnection& real) { real.start({on_message, on_close, on_progress}); });
  }

  void send(Bytes message) override {
    on_thread([message = std::move(message)](TlsConnection& real) mutable {
      real.send(std::move(message));
    });
  }

  void encode_and_send(std::move_only_function<SplitMessage()> encode) override {
    on_thread([encode = std::move(encode)](TlsConnection& real) mutable {
      real.encode_and_send(std::move(encode));
    });
  }

  std::optional<OnThread> on_own_thread() override { return OnThread{thread_->loop, *real_}; }

 private:
  struct Inbox {
    void deliver(Bytes message) {
      if (!proxy) return;
      const uint64_t cost = cost_of(message);
      if (bytes.fetch_sub(cost) > tuning::kMaxUndeliveredBytes) proxy->resume_if_drained();
      callbacks.on_message(std::move(message));
    }

    Proxy* proxy;                     // Null once it has been destroyed.
    Callbacks callbacks;              // Only the loop uses these two.
    std::atomic<uint64_t> bytes = 0;  // Received, and not yet delivered.
  };

  static uint64_t cost_of(const Bytes& message) {
    return message.size() + tuning::kUndeliveredMessageOverhead;
  }

  // The loop looks at its own sockets between posted callbacks, so demand reads pass the queue.
  static void post_behind_io(LinuxLoop& loop, Callback callback) {
    loop.post_from_any_thread(
        [&loop, callback = std::move(callback)]() mutable { loop.post(std::move(callback)); });
  }

  // The thread pauses only while the inbox is over its bound, and every delivery from such an inbox
  // is followed by this check, so the last one resumes it.
  void resume_if_drained() {
    on_thread([inbox = inbox_](TlsConnection& real) {
      if (inbox->bytes <= tuning::kMaxUndeliveredBytes) real.resume();
    });
  }

  void on_thread(auto action) {
    thread_->loop.post_from_any_thread(
        [&real = *real_, action = std::move(action)]() mutable { action(real); });
  }

  LinuxLoop& loop_;
  std::shared_ptr<Thread> thread_;
  std::unique_ptr<TlsConnection> real_;
  const std::optional<std::chrono::sys_seconds> peer_expiry_;
  const uint32_t protocol_;
  std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>(this);
};

Result<IoThreads> IoThreads::start(LinuxLoop& loop, const TlsFiles& files, Traffic traffic,
                                   size_t count) {
  IoThreads started(loop);
  while (started.threads_.size() < count) {
    auto keys = TlsKeys::load(files, make_tls_context);
    if (!keys) return fail(keys);
    started.threads_.push_back(std::make_shared<Thread>(std::move(*keys), traffic));
  }
  return started;
}

Duration IoThreads::longest_turn() {
  const std::scoped_lock lock(Thread::all_mutex);
  Duration longest{};
  for (const Thread* thread : Thread::all) longest = std::max(longest, thread->loop.longest_turn());
  return longest;
}

Result<std::unique_ptr<Connection>> IoThreads::adopt(TlsStream stream, TlsKeys& keys) {
  Result<std::string> peer = certified_peer(stream.session(), keys);
  if (!peer) return fail(peer);
  const auto thread = *std::ranges::min_element(threads_, {}, &std::shared_ptr<Thread>::use_count);
  if (const Result<> moved = stream.move_to(thread->loop.context()); !moved) return fail(moved);
  return std::make_unique<Proxy>(
      *loop_, thread,
      std::make_unique<TlsConnection>(std::move(stream), Framing::messages, thread->keys, *peer));
}

}  // namespace tierswap
