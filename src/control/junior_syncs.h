#pragma once

#include <map>
#include <optional>
#include <string>

#include "control/protocol.h"

namespace cw::control {

// The syncs that other nodes of a server pass through this one, and that it sends on as they are. While it
// has nowhere to send them they wait here, so that a whole server makes one search for a replica.
class JuniorSyncs {
 public:
  struct Route {
    std::string address;
    Method method = kSync;

    bool operator==(const Route&) const = default;
  };

  // Each is answered within this time, if only with `ask_again`.
  static constexpr Nanos kLongestWait = kTapSyncHold + 1500 * kMillisecond;

  explicit JuniorSyncs(Runtime& runtime) : runtime_(runtime) {}

  void take(std::string request, Runtime::Reply reply);

  // This node's own sync has been answered by that route. The juniors whose syncs are not waiting there ask
  // again, so no heartbeat is ever sent late.
  void open(const Route& route);
  // Its own sync has failed. Those that are out may still be answered.
  void close() { route_.reset(); }
  // Tells all that wait to look elsewhere.
  void refuse_all(const Error& why);

 private:
  struct Waiting {
    Runtime::Reply reply;
    std::optional<Route> sent_by;
  };

  void send(uint64_t number, std::string request);
  void answer(uint64_t number, Result<std::string> outcome);

  Runtime& runtime_;
  std::optional<Route> route_;
  std::map<uint64_t, Waiting> waiting_;
  uint64_t taken_ = 0;
};

}  // namespace cw::control
