#include <optional>

#include "lab/forward/forward_chain.h"
#include "lab/forward/trailer.h"
#include "os/udp_sender.h"

// The two chains that ChainWitness is compared with. They use the same sockets and batching as its taps.
namespace cw::lab {
namespace {

class Relay {
 public:
  explicit Relay(io::UdpSocket socket) : socket_(std::move(socket)), sender_(socket_) {}

  const io::Endpoint& local() const { return socket_.local(); }

  void turn() {
    sender_.lend(socket_.memory());
    for (const io::Datagram& datagram : socket_.receive()) {
      if (incoming && !incoming->check(datagram.bytes)) {
        ++rejected;
        continue;
      }
      sender_.add(next, rewrite(datagram.bytes));
    }
    sender_.flush();
  }

  std::optional<Trailer> incoming;
  std::optional<Trailer> outgoing;
  io::Endpoint next;
  uint64_t rejected = 0;

 private:
  Bytes rewrite(std::span<uint8_t> datagram) {
    if (!outgoing) return incoming ? datagram.first(datagram.size() - Trailer::kSize) : datagram;
    if (!incoming) {
      longer_.resize(datagram.size() + Trailer::kSize);
      std::ranges::copy(datagram, longer_.begin());
      datagram = longer_;
    }
    outgoing->seal(datagram);
    return datagram;
  }

  io::UdpSocket socket_;
  io::UdpSender sender_;
  std::vector<uint8_t> longer_;
};

class RelayChain : public ForwardChain {
 public:
  static MadeChain make(const ForwardWiring& wiring, bool with_trailers) {
    auto chain = std::make_unique<RelayChain>();
    std::vector<Relay>& relays = chain->relays_;
    for (size_t i = 0; i < kForwardFunctions + 2; ++i) {
      Result<io::UdpSocket> socket = wiring.links.open(i);
      if (!socket) return socket.error();
      relays.emplace_back(std::move(*socket));
    }
    for (size_t link = 0; link <= kForwardFunctions; ++link) {
      relays[link].next = relays[link + 1].local();
      if (!with_trailers) continue;
      relays[link].outgoing.emplace(wiring.seed + link);
      relays[link + 1].incoming.emplace(wiring.seed + link);
    }
    relays[kForwardFunctions].next = wiring.last_link(relays.back().local());
    relays.back().next = wiring.egress;
    return std::unique_ptr<ForwardChain>(std::move(chain));
  }

  io::Endpoint entrance() const override { return relays_.front().local(); }

  void turn() override {
    for (Relay& relay : relays_) relay.turn();
  }

  Result<uint64_t> finish(uint64_t packets) override {
    for (const Relay& relay : relays_) {
      if (relay.rejected > 0) return fail(Code::kInvalid, "{} good trailers were rejected", relay.rejected);
    }
    return relays_.back().incoming ? packets : 0;
  }

 private:
  std::vector<Relay> relays_;
};

}  // namespace

MadeChain make_plain_chain(const ForwardWiring& wiring) { return RelayChain::make(wiring, false); }
MadeChain make_trailer_chain(const ForwardWiring& wiring) { return RelayChain::make(wiring, true); }

}  // namespace cw::lab
