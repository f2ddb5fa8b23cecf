#pragma once

#include <functional>
#include <memory>

#include "lab/forward/links.h"
#include "os/udp.h"

namespace cw::lab {

inline constexpr uint32_t kForwardVni = 100;

// An entry, three functions that pass everything, and an exit, each with its own socket. One
// thread turns them all, so that its CPU time is the cost of the whole chain.
class ForwardChain {
 public:
  virtual ~ForwardChain() = default;

  virtual io::Endpoint entrance() const = 0;

  // Lets each hop forward what it has, in order.
  virtual void turn() = 0;

  // What has had to cross the last link beside the packets so far, with its own headers.
  virtual uint64_t side_bytes() const { return 0; }

  // What threads of its own have used so far.
  virtual Nanos side_cpu() const { return 0; }

  // For how long a trickle of packets must follow the last timed one, for the chain to vouch for it.
  virtual Nanos tail() const { return 0; }

  // Once all `packets` are through: fails if the chain's own checks found fault. Otherwise returns how
  // many of them it vouches for.
  virtual Result<uint64_t> finish(uint64_t packets) = 0;
};

struct ForwardWiring {
  uint64_t seed = 0;
  const ForwardLinks& links;
  io::Endpoint egress;

  // Given where the exit listens, returns where the last function must send to reach it.
  std::function<io::Endpoint(const io::Endpoint&)> last_link;
};

using MadeChain = Result<std::unique_ptr<ForwardChain>>;

// Forwards, and nothing else.
MadeChain make_plain_chain(const ForwardWiring& wiring);

// The entry appends a 24-byte AES-GMAC trailer, each function checks and renews it, and the exit checks
// and strips it.
MadeChain make_trailer_chain(const ForwardWiring& wiring);

// A tagger, functions that link their witnesses, an exit, and the verifier that pulls them all.
MadeChain make_witnessed_chain(const ForwardWiring& wiring);

// The plain chain, with all its hops, watched by those taps from the kernel. Its links must be veths.
MadeChain make_watched_chain(const ForwardWiring& wiring);

}  // namespace cw::lab
