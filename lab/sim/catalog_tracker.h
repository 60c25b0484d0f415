// Follows one host daemon's catalogs on the wire, to tell which slots a recovery would find without
// taking the daemon's word for it.
#pragma once

#include <map>
#include <string>

#include "base/ids.h"
#include "base/units.h"

namespace tierswap::sim {

class CatalogTracker {
 public:
  void on_request_to(const std::string& node, ByteView message);
  void on_reply_from(const std::string& node, ByteView message);

  // Whether two nodes have a catalog that lists the slot, and every later one lists it too.
  bool is_listed(Serial segment, uint32_t slot) const;

 private:
  // By segment and slot: the first of the catalogs that have listed it without a break until now.
  std::map<Serial, std::map<uint32_t, Serial>> listed_since_;
  // By node and call: the catalog that the call would complete.
  std::map<std::pair<std::string, uint64_t>, Serial> unanswered_;
  std::map<std::string, Serial> stored_on_;
  Serial stored_;
};

}  // namespace tierswap::sim
