// The simulated etcd. While it is down or flaky, a caller gets `unreachable` and cannot tell
// whether its change was dropped, was made, or will be made seconds later.
#pragma once

#include "io/key_value.h"
#include "registry/era.h"
#include "sim/process.h"

namespace tierswap::sim {

struct Etcd {
  using Keys = std::map<std::string, std::string>;

  // Restores a random backup and drops delayed changes. Returns true if that backup is from a
  // history that an earlier restore had abandoned.
  bool go_back();
  // As the supervisor does it. Assigning to `keys` instead is the restore of an external etcd that
  // its operator has not announced.
  void restore(Keys backup);
  void begin_era(EraCause cause);

  Process& loop;  // One that never stops.
  Random& random;
  Keys keys{};
  std::vector<Keys> backups{Keys()};  // Each of a state that led to the present one.
  std::vector<Keys> abandoned{};
  Duration latency = 1ms;    // One way; a call takes up to twice this.
  bool is_external = false;  // Nodes read this when they start.
  bool down = false;
  double flakiness = 0;  // The share of calls whose outcome stays unknown.

  uint64_t cold_starts = 0;
  uint64_t restores = 0;
  uint64_t revivals = 0;  // Those that went to an abandoned history.
  uint64_t calls = 0;
  uint64_t swaps = 0;
  uint64_t conflicts = 0;
};

// A signature is the text itself, so a test forges an order by leaving that out.
class PlainOperatorKey final : public OperatorKey {
 public:
  Result<Bytes> sign(ByteView text) override { return Bytes(text); }
  bool has_signed(ByteView text, ByteView signature) override { return text == signature; }
};

// One process's way to the registry.
class EtcdClient final : public KeyValue {
 public:
  EtcdClient(Etcd& etcd, Process& process) : etcd_(etcd), process_(process) {}

  Task<Result<Value>> get(std::string key) override;
  Task<Result<std::map<std::string, std::string>>> list(std::string prefix) override;
  Task<Result<>> swap(std::string key, Value expected, Value desired) override;
  Task<Result<>> swap_while(Guard guard, std::string key, Value expected, Value desired) override;
  OperatorKey& operator_key() override { return operator_key_; }

  bool cut_off = false;
  // While this is set, a change gets no answer, and is handed to it in place of etcd.
  std::function<void(Callback deliver)> hold_change;
  std::function<void(const std::string& key)> on_change;  // When etcd applies one of this client's.

 private:
  template <class T>
  Future<Result<T>> call(std::function<Result<T>()> operation);
  Task<Result<>> transact(std::optional<Guard> guard, std::string key, Value expected,
                          Value desired);

  Etcd& etcd_;
  Process& process_;
  PlainOperatorKey operator_key_;
};

}  // namespace tierswap::sim
