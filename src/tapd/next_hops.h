#pragma once

#include <boost/asio/thread_pool.hpp>
#include <future>
#include <map>
#include <optional>

#include "base/alarm.h"
#include "base/verdict.h"
#include "os/udp.h"

namespace cw::node {

// The addresses that an inline tap sends to. A name server may be slow or down, and a name may move. So names
// are looked up side by side, off the runtime's thread, and again and again while any chain has them.
//
// Call it on the runtime's thread. The runtime must stop before it goes.
class NextHops {
 public:
  using Found = std::function<void(const std::string& address, const io::Endpoint& endpoint)>;
  using Resolve = std::function<Result<io::Endpoint>(const std::string& address)>;

  NextHops(Runtime& runtime, Found found, Resolve resolve = io::Endpoint::resolve);

  // Replaces the chain's addresses. Those that are numeric are found before it returns.
  void set(ChainId chain, std::vector<std::string> addresses);

  bool has(ChainId chain) const { return addresses_.contains(chain); }
  bool is_answered(ChainId chain) const;

  // The chains that have a name which was looked up and never found, each with that address.
  std::map<ChainId, std::string> stranded() const;

  // Runs `task` once no name awaits its first answer, which may be a failure.
  void when_answered(Runtime::Task task);

 private:
  struct Name {
    size_t users = 0;
    bool answered = false;
    bool found = false;
    Nanos ask_at = 0;
    std::future<Result<io::Endpoint>> answer;  // Valid while a look-up is under way.
  };

  void use(const std::string& address);
  void tend();
  Nanos tend(const std::string& address, Name& name);

  Runtime& runtime_;
  const Found found_;
  const Resolve resolve_;
  std::map<ChainId, std::vector<std::string>> addresses_;
  std::map<std::string, Name> names_;
  std::vector<Runtime::Task> waiting_;
  Alarm alarm_{runtime_, [this] { tend(); }};
  std::optional<boost::asio::thread_pool> pool_;  // Made for the first name.
};

}  // namespace cw::node
