#include "os/free_ports.h"

#include <netinet/in.h>
#include <sodium.h>
#include <sys/socket.h>
#include <unistd.h>

namespace cw::io {
namespace {

constexpr int kLowest = 10'000;
constexpr int kHighest = 32'000;
constexpr int kTries = 200;

bool is_free(int type, int port) {
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}};
  const int probe = socket(AF_INET, type | SOCK_CLOEXEC, 0);
  if (probe < 0) return false;
  const int reuse = type == SOCK_STREAM;  // As a listener does, so that closed connections do not count.
  setsockopt(probe, SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse);
  const bool bound = bind(probe, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  close(probe);
  return bound;
}

}  // namespace

bool is_free_port(uint16_t port) { return is_free(SOCK_STREAM, port) && is_free(SOCK_DGRAM, port); }

Result<uint16_t> find_free_ports(int count) {
  for (int tries = 0; tries < kTries && count < kHighest - kLowest; ++tries) {
    const int first = kLowest + randombytes_uniform(kHighest - kLowest - count);
    int port = first;
    while (port < first + count && is_free_port(port)) ++port;
    if (port == first + count) return static_cast<uint16_t>(first);
  }
  return fail(Code::kLimit, "cannot find {} free ports in a row", count);
}

}  // namespace cw::io
