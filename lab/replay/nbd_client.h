// A guest's swap disk on any NBD server, as a hypervisor presents it: a request is never dropped.
// When the server dies it is sent again on a new connection, and when refused, again a little
// later. Only poll() blocks or calls back.
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "replay/recorder.h"

struct nbd_handle;

namespace tierswap {

class NbdClient {
 public:
  struct Request {
    enum class Kind : uint8_t { read, write, trim };

    Kind kind{};
    PageRange pages;                    // One page, except to trim.
    char* bytes = nullptr;              // Must stay as they are until the request is done.
    std::function<void(bool ok)> done;  // Only a read can fail.
  };

  NbdClient(std::string uri, const Contents& contents, Recorder& recorder);

  // The first connection. Later ones are made without being asked for.
  Result<> connect();

  void submit(Request request);
  size_t outstanding() const { return requests_.size(); }

  // Takes replies. Returns when something has happened, or at `until`.
  void poll(Time until);

 private:
  struct Outstanding : Request {
    int64_t cookie = 0;  // Positive while it is on the wire.
    Time not_before{};
  };

  bool is_connected() const;
  void reconnect();
  void hang_up();
  Time send_due(Time now);
  void send(Outstanding& request);
  void await_socket(Time until);
  void take_replies();
  void finish(std::list<Outstanding>::iterator request, bool ok);
  void note(Event::Kind kind, const Request& request);

  const std::string uri_;
  const Contents& contents_;
  Recorder& recorder_;
  std::unique_ptr<nbd_handle, void (*)(nbd_handle*)> handle_;
  Time reconnect_at_{};
  std::list<Outstanding> requests_;
};

}  // namespace tierswap
