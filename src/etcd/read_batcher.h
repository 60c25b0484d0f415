// Reads from one member of etcd for many callers at once. A call of etcd's JSON gateway costs far
// more than a key in it, so the reads that wait for a call go together in the next: single keys as
// one transaction, and equal lists as one list (journal/2990). Only its loop's thread may use it.
//
// A read never joins a call that has begun, so it is as linearizable as a call of its own.
#pragma once

#include <deque>

#include "io/linux/etcd_requests.h"
#include "io/linux/https_client.h"

namespace tierswap {

class ReadBatcher {
 public:
  using Post = std::function<Future<HttpAnswer>(std::string path, std::string json)>;

  ReadBatcher(Loop& loop, Post post) : loop_(loop), post_(std::move(post)) {}

  // Revision zero is the newest. The answer has the form that etcd gives to that read alone.
  Future<HttpAnswer> read(const EtcdRead& keys, uint64_t revision);

 private:
  struct Batch {
    std::map<std::string, std::vector<Promise<HttpAnswer>>> readers;  // By their requests.
    size_t bytes = 0;
  };
  // The batches that wait for one kind of call. It exists while its task runs.
  using Lane = std::deque<Batch>;

  Task<> serve(std::string name, bool is_list);
  Task<> call(bool is_list, Batch batch, Promise<> ended);

  Loop& loop_;
  const Post post_;
  std::map<std::string, Lane> lanes_;  // One for each list, and two for single keys.
  Scope scope_;
};

}  // namespace tierswap
