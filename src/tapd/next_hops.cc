#include "tapd/next_hops.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "base/text.h"

namespace cw::node {
namespace {

constexpr size_t kLookUpsAtOnce = 32;
constexpr Nanos kPoll = 5 * kMillisecond;
constexpr Nanos kRetry = kSecond;

// A tap must get packets within a second of its start, on a new machine too.
constexpr Nanos kRefresh = 500 * kMillisecond;

bool is_numeric(const std::string& address) {
  const Result<HostPort> parsed = parse_host_port(address);
  return parsed && parse_ip(parsed->host);
}

}  // namespace

NextHops::NextHops(Runtime& runtime, Found found, Resolve resolve)
    : runtime_(runtime), found_(std::move(found)), resolve_(std::move(resolve)) {}

void NextHops::set(ChainId chain, std::vector<std::string> addresses) {
  std::erase(addresses, "");
  for (const std::string& address : addresses) use(address);
  for (const std::string& address : std::exchange(addresses_[chain], addresses)) {
    if (const auto name = names_.find(address); name != names_.end() && --name->second.users == 0)
      names_.erase(name);
  }
  if (addresses.empty()) addresses_.erase(chain);
}

void NextHops::use(const std::string& address) {
  if (is_numeric(address)) {
    if (const Result<io::Endpoint> endpoint = resolve_(address)) found_(address, *endpoint);
  } else if (names_[address].users++ == 0) {
    alarm_.ring_within(0);
  }
}

bool NextHops::is_answered(ChainId chain) const {
  return !has(chain) || std::ranges::all_of(addresses_.at(chain), [this](const std::string& address) {
    return !names_.contains(address) || names_.at(address).answered;
  });
}

std::map<ChainId, std::string> NextHops::stranded() const {
  std::map<ChainId, std::string> chains;
  for (const auto& [chain, addresses] : addresses_) {
    for (const std::string& address : addresses) {
      const auto name = names_.find(address);
      if (name != names_.end() && name->second.answered && !name->second.found) chains[chain] = address;
    }
  }
  return chains;
}

void NextHops::when_answered(Runtime::Task task) {
  waiting_.push_back(std::move(task));
  alarm_.ring_within(0);
}

void NextHops::tend() {
  Nanos wait = kForever;
  bool answered = true;
  for (auto& [address, name] : names_) {
    wait = std::min(wait, tend(address, name));
    answered &= name.answered;
  }
  if (wait != kForever) alarm_.ring_within(wait);
  if (!answered) return;
  for (const Runtime::Task& task : std::exchange(waiting_, {})) task();
}

// Returns how soon it needs tending again.
Nanos NextHops::tend(const std::string& address, Name& name) {
  const Nanos now = runtime_.now();
  if (name.answer.valid()) {
    if (name.answer.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return kPoll;
    const Result<io::Endpoint> endpoint = name.answer.get();
    endpoint ? found_(address, *endpoint) : spdlog::warn("{}", endpoint.error().message);
    name.answered = true;
    if (endpoint) name.found = true;
    name.ask_at = now + (endpoint ? kRefresh : kRetry);
  }
  if (now < name.ask_at) return name.ask_at - now;
  if (!pool_) pool_.emplace(kLookUpsAtOnce);
  std::packaged_task<Result<io::Endpoint>()> look_up(std::bind_front(resolve_, address));
  name.answer = look_up.get_future();
  boost::asio::post(*pool_, [look_up = std::move(look_up)]() mutable { look_up(); });
  return kPoll;
}

}  // namespace cw::node
