// Confirms this member's answers to nodes and commands, since a database can go bad between two
// checks of the disk. The authorizing proxy owns it, and only that loop's thread may use it.
//
// Every answer has needed a quorum, so a second member is there to be asked unless this one is the
// only voter. It must hold the same under the request's keys. The only voter goes by
// known_values.h: etcd finds a key's revision in its memory, and takes only the pair itself from
// the database.
#pragma once

#include "etcd/https_proxy.h"
#include "etcd/known_values.h"
#include "etcd/peer.h"
#include "etcd/read_batcher.h"
#include "io/signal.h"

namespace tierswap {

class AnswerCheck {
 public:
  AnswerCheck(LinuxLoop& loop, KnownValues& known, EtcdPeer self, std::vector<EtcdPeer> others);

  // This member's answer, if the request is a plain read. It must outlive the call.
  boost::asio::awaitable<std::optional<HttpAnswer>> read_own(const ProxyRules::Request& request);
  // Both arguments must outlive the call.
  boost::asio::awaitable<bool> confirms(const ProxyRules::Request& request,
                                        const std::string& answer);

 private:
  struct Poll {
    EtcdRead keys;
    std::string own;  // This member's answer.
    Signal answered;
    bool is_confirmed = false;
    // Of a swap that has succeeded: the other key that it has tested, and what it has put.
    std::optional<std::string> guard{};
    std::optional<ValueDigest> swapped{};
  };

  Task<bool> read_into(EtcdRead keys, HttpAnswer& answer);
  Task<std::string> read(size_t member, const EtcdRead& keys, uint64_t revision);
  Task<bool> check(const ProxyRules::Request& request, std::string answer);
  Task<> ask(size_t member, Poll& poll);
  Task<bool> vouches(size_t member, const EtcdRead& keys, const std::string& own);
  Task<bool> vouches_alone(const Poll& poll);
  Task<bool> has_known_values(std::string answer);

  LinuxLoop& loop_;
  KnownValues& known_;
  std::vector<EtcdPeer> members_;  // This one is the last.
  const size_t self_;
  std::deque<ReadBatcher> readers_;  // Of each.
  std::vector<uint64_t> answers_;    // That each has confirmed.
  size_t preferred_ = 0;             // The one that vouched last.
  Scope tasks_;
};

}  // namespace tierswap
