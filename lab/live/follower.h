#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <thread>

#include "base/verdict.h"
#include "net/http_client.h"

namespace cw::lab {

// One thing that a tenant's client read about a chain, or failed to.
struct Heard {
  enum class What : uint8_t { kVerdict, kCurrent, kBehind, kGarbled };

  What what = What::kVerdict;
  uint32_t vni = 0;
  Nanos read = 0;  // By lab_now(). For kCurrent, when the gateway said so, if that is known to be earlier.
  Nanos lapses =
      kForever;  // For kCurrent, when a reader that hears no more knows by itself that it is behind.
  Verdict verdict;
  uint64_t sequence = 0;  // The verdict's place in its chain's list.
  uint64_t digest = 0;    // Of all its members as they were written, but for the cursor.
  std::string problem;    // Why it is garbled, or why the reader is cut off and so behind.
};

// Reads one verdict of an answer. Throws if it is not one.
Heard heard_verdict(const nlohmann::json& object, Nanos read);

// Follows the verdicts of some of a tenant's chains from their start, in one stream, on a thread of its
// own. When a gateway fails it goes on from its cursors at the next.
class Follower {
 public:
  using Chains = std::map<std::string, uint32_t, std::less<>>;           // VNIs by name.
  using Handler = std::function<void(const std::string& chain, Heard)>;  // Runs on the follower's thread.

  Follower(std::unique_ptr<http::Client> client, Chains chains, Handler handler);

  // Empty if every chain is current.
  std::string why_behind() const;

  // It takes up to a second to stop, so ask them all before destroying any.
  void request_stop() { thread_.request_stop(); }

 private:
  void run(const std::stop_token& stop);
  std::string request_body() const;
  void hear(std::string_view line);
  void hear_verdict(const nlohmann::json& object, Nanos read);
  void hear_status(const nlohmann::json& status, Nanos read);
  void cut_off(const std::string& problem);
  void set_why_behind(std::string why);

  std::unique_ptr<http::Client> client_;
  Chains chains_;
  std::map<std::string, std::string, std::less<>> cursors_;
  Handler handler_;
  mutable std::mutex mutex_;
  std::string why_behind_ = "the gateway has not answered";
  std::jthread thread_;
};

}  // namespace cw::lab
