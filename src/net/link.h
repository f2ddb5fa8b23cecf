#pragma once

#include "net/channel.h"
#include "net/net_runtime.h"

namespace cw::io {

// A message between nodes. Its header is the size of the body (4 bytes, little-endian), the call (4), the
// type (1) and the method (1). The edition is agreed in the TLS handshake.
struct Frame {
  enum class Type : uint8_t { kRequest, kAnswer, kError, kPing, kPong };
  static constexpr size_t kHeaderBytes = 10;
  static constexpr uint32_t kNoCall = 0;  // A request with this number wants no answer.

  Type type = Type::kPing;
  Method method = 0;
  uint32_t call = 0;
  std::string body;  // Of an error: its Code, then its message.
};

// A connection between two nodes. The one that made it sends requests, and the other answers.
class Link : public Channel {
 public:
  class Owner {
   public:
    // The methods are those of the requests that wait to be sent. None has been, and none is if it loses the
    // link.
    virtual void on_open(Link& link, const std::vector<Method>& waiting) = 0;
    virtual void on_frame(Link& link, Frame frame) = 0;
    virtual void on_received(Link& link) = 0;  // After any bytes, and the frames that they ended.
    virtual void on_lost(Link& link, const std::string& why) = 0;

   protected:
    ~Owner() = default;
  };

  // `address` is empty for a link that was accepted.
  Link(boost::asio::io_context& context, TlsSession tls, std::string address, Owner& owner, Traffic& traffic);

  void send_frame(const Frame& frame);

  // Call it a few times in each silence limit. Pings the peer, or drops the link if it is dead or idle.
  void check(Nanos now, const NetRuntime::Options& limits);

  using Channel::lose;

  const std::string& address() const { return address_; }
  const pb::Identity& certified() const { return certified_; }  // The peer's, once it is open.

  // The memory that the peer has had it take: a frame that is arriving, and answers that wait.
  size_t held() const { return arriving_.body.size() + (address_.empty() ? queued() : 0); }

  size_t calls_pending = 0;
  Result<pb::Identity> standing;  // The peer's, as the gate last gave it.

 private:
  void on_open() override;
  void on_bytes(std::string_view bytes) override;
  void on_written(size_t bytes, bool waited) override;
  void on_lost(const std::string& why) override { owner_.on_lost(*this, why); }

  bool begin_frame();
  void deliver();
  void heard();
  Traffic::Scope& scope() { return on_this_machine() ? traffic_.local : traffic_.remote; }

  const std::string address_;
  Owner& owner_;
  Traffic& traffic_;
  std::vector<std::pair<Method, size_t>> unplaced_;  // Sent before the peer's machine was known.

  pb::Identity certified_;

  std::string header_;
  Frame arriving_;
  size_t body_bytes_ = 0;

  bool has_spoken_ = false;  // The peer, since the handshake.
  Nanos last_heard_;
  Nanos last_used_;
  Nanos pinged_at_ = kForever;
};

}  // namespace cw::io
