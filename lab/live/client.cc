// live-client PORT KEYS: loads a key-value server on this machine, and checks every answer.
//
// It reads one command a line, and answers each with the requests made and the seconds taken:
//   load           writes every key
//   warm REQUESTS  makes so many skewed requests, in batches
//   run SECONDS    makes skewed requests for so long, one at a time on each connection
//   verify         reads every key
// Skewed requests follow Zipf's law, and a tenth of them are writes. A value is a function of its
// key and version, so a stale value is caught as well as a damaged one. Either ends the client.
#include <arpa/inet.h>
#include <fmt/core.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <cstring>
#include <iostream>
#include <numeric>
#include <random>
#include <thread>
#include <utility>
#include <vector>

#include "live/protocol.h"

namespace tierswap::live {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint32_t kConnections = 16;
constexpr uint32_t kBatch = 16;
constexpr double kZipfExponent = 0.99;
constexpr uint32_t kOneWriteIn = 10;
constexpr timeval kReplyTimeout{.tv_sec = 120};

[[noreturn]] void give_up(std::string_view why) {
  fmt::print(stderr, "live-client: {}\n", why);
  _exit(EXIT_FAILURE);
}

// The version, then random bytes up to the middle, so that a page compresses to about a half.
std::string value_of(uint32_t key, uint32_t version) {
  std::string value(kValueBytes, ' ');
  uint64_t word = uint64_t{key} << 32 | version;
  for (size_t at = 0; at < kValueBytes / 2; at += sizeof word) {
    std::memcpy(&value[at], &word, sizeof word);
    word = (word ^ word >> 31) * 6364136223846793005 + 1442695040888963407;
  }
  return fmt::format("{}{}{}", kValue, value, kEnd);
}

// A key has at most one write in flight. So a read must return a version from the one that was
// acknowledged when it was sent, to the one that had been sent when its reply came.
struct Versions {
  std::atomic<uint32_t> sent;
  std::atomic<uint32_t> acknowledged;
};

// One thread uses it. All connections share the versions.
class Connection {
 public:
  Connection(uint16_t port, std::vector<Versions>& versions) : versions_(&versions) {
    const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    const int on = 1;
    setsockopt(socket_, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    setsockopt(socket_, SOL_SOCKET, SO_RCVTIMEO, &kReplyTimeout, sizeof kReplyTimeout);
    if (connect(socket_, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
      give_up("cannot connect to the server");
    }
  }

  void get(uint32_t key) {
    pending_.push_back({key, (*versions_)[key].acknowledged, false});
    requests_ += fmt::format("{}{:010}{}", kGet, key, kEnd);
    reply_bytes_ += kValueReplyBytes;
  }

  // Reads the key instead, if it is being written already.
  void set(uint32_t key) {
    uint32_t version = (*versions_)[key].acknowledged;
    if (!(*versions_)[key].sent.compare_exchange_strong(version, version + 1)) return get(key);
    pending_.push_back({key, version + 1, true});
    requests_ += fmt::format("{}{:010}{}{}", kSet, key, kEnd, value_of(key, version + 1));
    reply_bytes_ += kDone.size();
  }

  // Sends the requests made since the last call, and checks their replies. Returns their number.
  size_t exchange() {
    replies_.resize(std::exchange(reply_bytes_, 0));
    if (send(socket_, requests_.data(), requests_.size(), MSG_NOSIGNAL) != std::ssize(requests_) ||
        recv(socket_, replies_.data(), replies_.size(), MSG_WAITALL) != std::ssize(replies_)) {
      give_up("the server did not answer in full");
    }
    std::string_view rest = replies_;
    for (const Request& request : pending_) rest.remove_prefix(check(request, rest));
    const size_t count = pending_.size();
    pending_.clear();
    requests_.clear();
    return count;
  }

 private:
  struct Request {
    uint32_t key;
    uint32_t version;  // The one that is written, or the oldest that may be read.
    bool writes;
  };

  // Returns the size of the reply.
  size_t check(const Request& request, std::string_view reply) {
    Versions& versions = (*versions_)[request.key];
    if (request.writes) {
      if (!reply.starts_with(kDone)) give_up(fmt::format("key {} was not written", request.key));
      versions.acknowledged = request.version;
      return kDone.size();
    }
    uint32_t version = 0;
    std::memcpy(&version, &reply[kValue.size()], sizeof version);
    if (!reply.starts_with(value_of(request.key, version))) {
      give_up(fmt::format("wrong answer: key {} has a damaged value", request.key));
    }
    if (version < request.version || version > versions.sent) {
      give_up(fmt::format("wrong answer: key {} has version {}, after {} was acknowledged",
                          request.key, version, request.version));
    }
    return kValueReplyBytes;
  }

  int socket_ = socket(AF_INET, SOCK_STREAM, 0);  // Open until the process ends.
  std::vector<Versions>* versions_;
  std::vector<Request> pending_;
  std::string requests_;
  std::string replies_;
  size_t reply_bytes_ = 0;
};

class Client {
 public:
  Client(uint16_t port, uint32_t keys) : versions_(keys), by_rank_(keys) {
    for (uint32_t n = 0; n < kConnections; ++n) connections_.emplace_back(port, versions_);
    std::iota(by_rank_.begin(), by_rank_.end(), 0);
    std::ranges::shuffle(by_rank_, seeds_);
    double sum = 0;
    for (uint32_t rank = 1; rank <= keys; ++rank) {
      cumulative_weight_.push_back(sum += std::pow(rank, -kZipfExponent));
    }
  }

  uint64_t visit_every_key(void (Connection::*visit)(uint32_t)) {
    std::atomic<uint32_t> next = 0;
    return on_each_connection([&](Connection& connection, std::mt19937_64& /*random*/) {
      const size_t first = next.fetch_add(kBatch);
      for (size_t key = first; key < std::min(first + kBatch, versions_.size()); ++key) {
        (connection.*visit)(key);
      }
      return first < versions_.size();
    });
  }

  uint64_t request_while(uint32_t batch, auto goes_on) {
    return on_each_connection([&](Connection& connection, std::mt19937_64& random) {
      if (!goes_on()) return false;
      std::uniform_real_distribution<> weight(0, cumulative_weight_.back());
      for (uint32_t n = 0; n < batch; ++n) {
        const auto rank = std::ranges::lower_bound(cumulative_weight_, weight(random));
        const uint32_t key = by_rank_[rank - cumulative_weight_.begin()];
        (connection.*(random() % kOneWriteIn == 0 ? &Connection::set : &Connection::get))(key);
      }
      return true;
    });
  }

 private:
  // Each connection's thread exchanges the requests that `prepare` makes, until it returns false.
  uint64_t on_each_connection(auto prepare) {
    std::atomic<uint64_t> total = 0;
    std::vector<std::jthread> threads;
    threads.reserve(connections_.size());
    for (Connection& connection : connections_) {
      threads.emplace_back([&, random = std::mt19937_64(seeds_())] mutable {
        while (prepare(connection, random)) total += connection.exchange();
      });
    }
    threads.clear();
    return total;
  }

  std::mt19937_64 seeds_{1};
  std::vector<Versions> versions_;
  std::vector<uint32_t> by_rank_;
  std::vector<double> cumulative_weight_;
  std::vector<Connection> connections_;
};

uint64_t perform(Client& client, const std::string& command) {
  if (command == "load") return client.visit_every_key(&Connection::set);
  if (command == "verify") return client.visit_every_key(&Connection::get);
  double amount = 0;
  std::cin >> amount;
  if (command == "warm") {
    std::atomic left = static_cast<int64_t>(amount);
    return client.request_while(kBatch, [&] { return left.fetch_sub(kBatch) > 0; });
  }
  if (command != "run") give_up("no command is called " + command);
  const auto end = Clock::now() + std::chrono::duration<double>(amount);
  return client.request_while(1, [&] { return Clock::now() < end; });
}

}  // namespace
}  // namespace tierswap::live

int main(int count, char** arguments) {
  using namespace tierswap::live;
  if (count != 3) give_up("give the port and the number of keys");
  Client client(std::stoi(arguments[1]), std::stoi(arguments[2]));
  for (std::string command; std::cin >> command;) {
    const auto began = Clock::now();
    const uint64_t requests = perform(client, command);
    std::cout << requests << ' ' << std::chrono::duration<double>(Clock::now() - began).count()
              << '\n';  // Reading the next command flushes this.
  }
}
