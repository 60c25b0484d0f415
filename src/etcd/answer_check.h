// Confirms this member's answers to nodes with a second member, since a database can go bad between
// two checks of the disk. The authorizing proxy owns it, and only that loop's thread may use it.
//
// Every answer has needed a quorum, so a second member is there to be asked unless this one is the
// only voter. It must hold the same under the request's keys.
#pragma once

#include "etcd/https_proxy.h"
#include "etcd/peer.h"
#include "io/linux/etcd_requests.h"
#include "io/signal.h"

namespace tierswap {

class AnswerCheck {
 public:
  AnswerCheck(LinuxLoop& loop, EtcdPeer self, std::vector<EtcdPeer> others);

  // Both arguments must outlive the call.
  boost::asio::awaitable<bool> confirms(const ProxyRules::Request& request,
                                        const std::string& answer);

 private:
  struct Poll {
    EtcdRead keys;
    std::string own;  // This member's answer.
    Signal answered;
    bool is_confirmed = false;
  };

  Task<bool> check(const ProxyRules::Request& request, std::string answer);
  Task<> ask(size_t member, Poll& poll);
  Task<bool> vouches(EtcdPeer& member, const EtcdRead& keys, const std::string& own);

  LinuxLoop& loop_;
  std::vector<EtcdPeer> members_;  // This one is the last.
  std::vector<uint64_t> answers_;  // That each has confirmed.
  size_t preferred_ = 0;           // The one that vouched last.
  Scope tasks_;
};

}  // namespace tierswap
