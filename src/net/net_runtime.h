#pragma once

#include <array>
#include <memory>

#include "base/gate.h"
#include "net/credentials.h"
#include "net/event_loop.h"

namespace cw::io {

inline constexpr size_t kMaxMessageBytes = 32 << 20;

// What a runtime has sent. Each message is counted once in a cluster, by its sender.
struct Traffic {
  struct Scope {
    std::array<uint64_t, 256> method_bytes{};  // Requests and replies with their frame headers.
    uint64_t wire_bytes = 0;                   // All that was written to TCP, TLS included.
  };

  Scope local;   // To peers on this machine.
  Scope remote;  // To the rest.
  uint64_t connections = 0;
  uint64_t refused = 0;  // Connections that failed the handshake or the gate, or broke the protocol.
};

// The real Runtime: calls over mutual TLS 1.3, with one connection to each peer that it calls.
//
// A call fails with kLimit if a message passes kMaxMessageBytes, and with kUnavailable if it times out,
// the peer cannot be reached or does not serve the method, the gate does not let it be
// called, or too much is already queued for that peer.
// Use it on the loop's thread only, or before the loop runs. Other threads go through EventLoop::post.
class NetRuntime : public GatedRuntime {
 public:
  struct Options {
    std::string listen;  // "host:port", where port 0 picks a free one. Empty if it only calls.
    Credentials credentials;
    Nanos idle_limit = 60 * kSecond;    // An unused connection is closed after this.
    Nanos silence_limit = 2 * kSecond;  // A peer that owes an answer and ignores pings is dropped.
    size_t max_connections = 64'000;    // Accepted ones.
    Nanos connect_limit = 2 * kSecond;
    size_t handshake_threads = 0;  // For accepted connections. With none, the loop's thread does that work.
    Editions editions = program_editions();
  };

  static Result<std::unique_ptr<NetRuntime>> open(EventLoop& loop, const Options& options);

  // Once the loop has stopped: waits for offloaded work, so that what it uses may be destroyed.
  virtual void finish_offloaded() = 0;

  // Leaves its port, its peers and its disk to another process. It only goes on serving this method, on the
  // connections that it has accepted. No later call or offloaded work is begun, or ever ends.
  virtual void withdraw(Method last) = 0;

  // Reads its certificate again. New calls go on new connections, and the old ones close once idle.
  virtual Status reload_credentials() = 0;

  virtual uint16_t port() const = 0;
  virtual const Traffic& traffic() const = 0;
};

}  // namespace cw::io
