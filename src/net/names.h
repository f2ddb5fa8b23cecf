#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/address.hpp>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace cw::io {

// Finds the addresses of host names for one event loop: `boost::asio::use_service<Names>(context)`.
//
// Each name has at most one look-up under way, on a thread of its own, so one that hangs holds up no other.
class Names final : public boost::asio::io_context::service {
 public:
  using Addresses = Result<std::vector<boost::asio::ip::address>>;
  using LookUp = std::function<Addresses(const std::string& host)>;  // It may block.

  static inline boost::asio::io_context::id id;

  explicit Names(boost::asio::io_context& context, LookUp look_up = ask_system);

  // It always begins a look-up, and waits for that unless the last answer is at most `max_age` old. `found`
  // runs later, on the loop. Only the latest kMostWaiting callers wait for one name; the rest fail.
  void find(const std::string& host, Nanos max_age, std::function<void(const Addresses&)> found);

  static constexpr size_t kMostWaiting = 64;

 private:
  struct Name {
    std::vector<boost::asio::ip::address> known;
    Nanos found_at = 0;
    std::vector<std::function<void(const Addresses&)>> waiting;
    bool asking = false;
  };
  struct Mailbox;

  static Addresses ask_system(const std::string& host);
  void ask(const std::string& host);
  void take(const std::string& host, const Addresses& answer);
  void shutdown() override;

  const LookUp look_up_;
  const std::shared_ptr<Mailbox> mailbox_;
  std::map<std::string, Name> names_;
};

// The system's resolver waits 5 s for each name server that is down, and may have three.
inline constexpr Nanos kLongestLookUp = 11 * kSecond;

// For a thread with no event loop. If `patience` ends first it fails with kLimit, and the look-up goes on,
// for that thread's next call.
Names::Addresses await_addresses(const std::string& host, Nanos max_age, Nanos patience);

}  // namespace cw::io
