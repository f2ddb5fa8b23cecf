#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/edition.h"
#include "base/result.h"
#include "base/time.h"

namespace cw {

// The number that names a call on the wire. Each service declares its own, within its range:
// taps 1-9, verifiers 10-19, Raft 20-39, the ledger 40-59, control 60-99.
using Method = uint8_t;

// All that a server's logic may ask of the world. The real one is Asio and TLS; the simulator's is a
// queue of events. Every callback runs on the runtime's one thread, never inside the call that
// registered it, and not at all once the runtime has stopped. So an object that lives as long as its
// runtime may capture `this`.
class Runtime {
 public:
  using Task = std::function<void()>;
  using Reply = std::function<void(Result<std::string>)>;
  using Handler = std::function<void(std::string request, Reply reply)>;

  virtual ~Runtime() = default;

  virtual Nanos now() const = 0;   // Monotonic.
  virtual Nanos wall() const = 0;  // May step. For display and retention only.
  virtual uint64_t random() = 0;   // Unpredictable in the real runtime.

  // Names the machine whose clock now() reads, or is 0. All processes of one machine stand still together.
  virtual uint64_t machine() const { return 0; }

  virtual void after(Nanos delay, Task task) = 0;

  // Calls "host:port". `reply` runs exactly once. Requests may be lost, late, reordered or repeated.
  virtual void call(const std::string& address, Method method, std::string request, Nanos timeout,
                    Reply reply) = 0;

  // A call whose answer nobody wants, so that none need be sent.
  virtual void tell(const std::string& address, Method method, std::string request) {
    call(address, method, std::move(request), 2 * kSecond, [](const Result<std::string>&) {});
  }

  // Says that no more calls to the address are expected, so that a connection which carries none may close.
  virtual void hang_up(const std::string& /*address*/) {}

  // The handler may keep `reply` and answer later, at most once.
  virtual void serve(Method method, Handler handler) = 0;

  // Runs blocking `work` on another thread, in the order given, then `done` on this one.
  virtual void offload(Task work, Task done) = 0;

  // What this node can speak, and what it must write. The reference stays current.
  const Editions& editions() const { return editions_; }

  // The cluster has gone on to the node's own edition. No peer that lacks it is talked to from now on.
  virtual void enter_own_edition() { editions_.cluster = editions_.own; }

 protected:
  Editions editions_ = program_editions();
};

template <typename Message>
Result<Message> parse_message(const std::string& bytes) {
  Message message;
  if (!message.ParseFromString(bytes)) return fail(Code::kInvalid, "malformed {}", message.GetTypeName());
  return message;
}

// Runtime::call for protobuf messages.
template <typename Answer, typename Request>
void call(Runtime& runtime, const std::string& address, Method method, const Request& request, Nanos timeout,
          std::function<void(Result<Answer>)> reply) {
  runtime.call(address, method, request.SerializeAsString(), timeout,
               [reply = std::move(reply)](Result<std::string> bytes) {
                 reply(bytes ? parse_message<Answer>(*bytes) : bytes.error());
               });
}

// Runtime::serve for protobuf messages.
template <typename Request, typename Answer>
void serve(Runtime& runtime, Method method,
           std::function<void(Request, std::function<void(Result<Answer>)>)> handler) {
  runtime.serve(method, [handler = std::move(handler)](const std::string& bytes, Runtime::Reply reply) {
    auto request = parse_message<Request>(bytes);
    if (!request) return reply(request.error());
    handler(std::move(*request), [reply = std::move(reply)](Result<Answer> answer) {
      reply(answer ? Result<std::string>(answer->SerializeAsString()) : answer.error());
    });
  });
}

}  // namespace cw
