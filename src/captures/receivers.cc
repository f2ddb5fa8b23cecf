#include "captures/receivers.h"

#include <netinet/ether.h>

#include "captures/uncovered.h"

namespace cw::verify {
namespace {

constexpr uint64_t kMostOwnHosts = 4;  // A receiver with more IP addresses is a next hop.
constexpr size_t kMaxKeys = 1'800'000;

enum Tally : uint8_t { kAll, kOfReceiver, kOfHost, kOfBoth, kHosts, kNextHops };

}  // namespace

Status Receivers::name(std::string_view address) {
  ether_addr parsed{};
  if (address.size() != 3 * packet::kLinkAddressSize - 1 ||
      ether_aton_r(std::string(address).c_str(), &parsed) == nullptr)
    return fail(Code::kInvalid, "--receiver '{}' is not an Ethernet address like 02:00:00:00:00:05", address);
  named_.insert(Uncovered::hash_of_address(parsed.ether_addr_octet));
  return {};
}

void Receivers::count(const Choice& choice, bool is_kept) {
  const auto& [given, receiver, host] = choice;
  const auto add = [&](uint64_t key) {
    uint64_t* count = slot(counts_, key, kMaxKeys);
    return count == nullptr ? 0 : ++*count;
  };
  add(hash_of(given, kAll));
  add(hash_of(given, kOfReceiver, receiver));
  add(hash_of(given, kOfHost, host));
  if (add(hash_of(given, kOfBoth, receiver, host)) == 1 &&
      add(hash_of(given, kHosts, receiver)) == kMostOwnHosts + 1)
    add(hash_of(given, kNextHops));
  if (is_kept) add(hash_of(given, kNextHops));
}

bool Receivers::needs_no_name(const Choice& choice) const {
  const auto count = [&](auto... parts) { return value_of(counts_, hash_of(choice.given, parts...)); };
  if (nearly_all(count(kOfReceiver, choice.receiver), count(kAll))) return true;
  return count(kNextHops) == 0 &&
         nearly_all(count(kOfBoth, choice.receiver, choice.host), count(kOfHost, choice.host));
}

}  // namespace cw::verify
