#include "launch/protocol.h"

namespace tierswap::launch {

void send_request(const Fd& socket, const Request& request) {
  const pb::VmLimits& limits = request.start.limits();
  const std::string start = request.start.SerializeAsString();
  send(socket,
       {.size_bytes = request.size_bytes,
        .limit_bytes = is_ram(request.use) ? limits.resident_bytes() : limits.quota_bytes(),
        .use = request.use},
       request.name + '\0' + static_cast<char>(start.size()) + start);
}

Result<Request> receive_request(const Fd& socket) {
  const Result<Message> message = receive(socket);
  if (!message) return fail(message);
  Request request{message->text(), message->size_bytes, message->use};
  std::string rest(message->padded_text.begin() + request.name.size(), message->padded_text.end());
  rest.resize(2 + UINT8_MAX);
  if (!request.start.ParseFromArray(&rest[2], static_cast<uint8_t>(rest[1])))
    return fail(Code::invalid, "a name or the UUID of the guest is too long, or is not text");
  pb::VmLimits& limits = *request.start.mutable_limits();
  is_ram(request.use) ? limits.set_resident_bytes(message->limit_bytes)
                      : limits.set_quota_bytes(message->limit_bytes);
  return request;
}

void send_answer(const Fd& socket, const Result<Vm>& answer) {
  if (answer && !answer->why_unpaged.empty()) {
    send(socket, {.use = Use::none}, answer->why_unpaged);
  } else if (answer) {
    send(socket,
         {.size_bytes = answer->size_bytes,
          .limit_bytes = answer->resident_bytes,
          .use = answer->source_never_switches ? Use::incoming_ram : Use::ram},
         answer->socket + '\0' + answer->dimms.text(), answer->userfaultfd_device.get());
  } else {
    send(socket, {.code = std::to_underlying(answer.error().code)}, answer.error().message);
  }
}

Result<Vm> receive_answer(const Fd& socket) {
  Fd device;
  const Result<Message> message = receive(socket, &device);
  if (!message) return fail(message);
  if (message->use == Use::none) return Vm{.why_unpaged = message->text()};
  Vm vm{message->text(), message->size_bytes, message->limit_bytes, std::move(device)};
  std::string rest(message->padded_text.begin(), message->padded_text.end());
  vm.dimms = DimmVm::parse(rest.erase(0, vm.socket.size() + 1));
  vm.source_never_switches = message->use == Use::incoming_ram;
  return vm;
}

}  // namespace tierswap::launch
