#include "launch/protocol.h"

#include <sstream>

namespace tierswap::launch {
namespace {

// An answer's text has the socket, the DIMMs' VM and perhaps this, each after a NUL.
constexpr const char* kMeetsCondition = "met";

}  // namespace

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
         answer->socket + '\0' + answer->dimms.text() + '\0' +
             (answer->meets_condition ? kMeetsCondition : ""),
         answer->descriptor.get());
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
  std::istringstream text(std::string(message->padded_text.data(), message->padded_text.size()));
  std::array<std::string, 3> parts;
  for (std::string& part : parts) std::getline(text, part, '\0');
  vm.dimms = DimmVm::parse(parts[1]);
  vm.meets_condition = parts[2] == kMeetsCondition;
  vm.source_never_switches = message->use == Use::incoming_ram;
  return vm;
}

}  // namespace tierswap::launch
