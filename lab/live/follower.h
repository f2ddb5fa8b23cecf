#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "base/verdict.h"
#include "io/http_client.h"

namespace cw::lab {

// One thing that a tenant's client read, or failed to.
struct Heard {
  enum class What : uint8_t { kVerdict, kCurrent, kBehind, kGarbled };

  What what = What::kVerdict;
  Nanos read = 0;  // By lab_now().
  Verdict verdict;
  uint64_t sequence = 0;  // The verdict's place in its chain's list.
  std::string problem;    // Why it is garbled, or why it is behind if it is cut off.
};

// Follows one chain's verdicts as a tenant would, on a thread of its own. When a gateway fails it goes on
// from its cursor at the next.
class Follower {
 public:
  using Handler = std::function<void(Heard)>;  // Runs on the follower's thread.

  // Reads the chain's whole list, or only what is new.
  Follower(std::unique_ptr<http::Client> client, const std::string& chain, bool from_start, Handler handler);

  bool current() const { return current_; }

  // It takes up to a second to stop, so ask them all before destroying any.
  void request_stop() { thread_.request_stop(); }

 private:
  void run(const std::stop_token& stop);
  void hear(std::string_view line);
  void tell(Heard heard);

  std::unique_ptr<http::Client> client_;
  std::string target_;
  std::string position_;  // The query parameter that says where to go on from.
  Handler handler_;
  std::atomic<bool> current_ = false;
  std::jthread thread_;
};

}  // namespace cw::lab
