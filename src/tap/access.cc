#include "tap/access.h"

#include <bit>

namespace cw::tap {
namespace {

// Well known, registered, or of those that Linux gives to clients.
int range_of(uint16_t port) {
  constexpr uint16_t kLeastRegistered = 1024;
  constexpr uint16_t kLeastEphemeral = 32'768;
  return (port >= kLeastRegistered ? 1 : 0) + (port >= kLeastEphemeral ? 1 : 0);
}

uint64_t hash_with(uint64_t hash, const Access::Address& address) {
  for (const uint64_t half : std::bit_cast<std::array<uint64_t, 2>>(address)) {
    hash = (hash ^ hash >> 29 ^ half) * 0xbf58'476d'1ce4'e5b9;
    hash = (hash ^ hash >> 32) * 0x94d0'49bb'1331'11eb;
  }
  return hash;
}

}  // namespace

Access Access::of(const Connection& connection) {
  const bool is_answer = range_of(connection.src_port) < range_of(connection.dest_port);
  const uint64_t port = is_answer ? connection.src_port : connection.dest_port;
  const uint64_t rest = uint64_t{std::bit_cast<uint32_t>(connection.vlans)} << 32 | port << 16 |
                        uint64_t{connection.proto} << 8 | uint64_t{connection.family} << 1 |
                        (is_answer ? 1 : 0);
  // Whoever receives may stop, so an answer's service is of one receiver.
  const uint64_t to = hash_with(rest * 0x9e37'79b9'7f4a'7c15, connection.dest);
  return {is_answer ? hash_with(to, connection.src) : to, is_answer ? connection.dest : connection.src};
}

uint32_t Access::print() const { return static_cast<uint32_t>(hash_with(service, client) >> 32); }

}  // namespace cw::tap
