#include "net/link.h"

#include "base/wire.h"
#include "net/certificate.h"
#include "os/clock.h"

namespace cw::io {
namespace {

// Long, because a node that thousands call at once needs seconds to get through their handshakes, and
// callers that gave up and came back would only lengthen its queue.
constexpr Nanos kHandshakeLimit = 10 * kSecond;

// Moves bytes from `from` until `to` has `size`. Returns whether it has.
bool fill(std::string& to, size_t size, std::string_view& from) {
  const size_t taken = std::min(size - to.size(), from.size());
  to.append(from.substr(0, taken));
  from.remove_prefix(taken);
  return to.size() == size;
}

}  // namespace

Link::Link(boost::asio::io_context& context, TlsSession tls, std::string address, Owner& owner,
           Traffic& traffic)
    : Channel(context, std::move(tls)),
      address_(std::move(address)),
      owner_(owner),
      traffic_(traffic),
      last_heard_(monotonic_now()),
      last_used_(last_heard_) {}

void Link::send_frame(const Frame& frame) {
  std::string header;
  Writer out(header);
  out.fixed(frame.body.size(), 4);
  out.fixed(frame.call, 4);
  out.fixed(static_cast<uint8_t>(frame.type), 1);
  out.fixed(frame.method, 1);
  send({header, frame.body});
  const size_t bytes = header.size() + frame.body.size();
  if (open()) {
    scope().method_bytes[frame.method] += bytes;
  } else {
    unplaced_.emplace_back(frame.method, bytes);
  }
  if (frame.type == Frame::Type::kRequest) last_used_ = monotonic_now();
}

void Link::on_open() {
  heard();
  certified_ = identity_in(peer_certificate());
  std::vector<Method> waiting;
  for (const auto& [method, bytes] : std::exchange(unplaced_, {})) {
    scope().method_bytes[method] += bytes;
    waiting.push_back(method);
  }
  owner_.on_open(*this, waiting);
}

void Link::on_bytes(std::string_view bytes) {
  heard();
  has_spoken_ = true;
  while (!bytes.empty() && open()) {
    if (header_.size() < Frame::kHeaderBytes) {
      if (!fill(header_, Frame::kHeaderBytes, bytes) || !begin_frame()) break;
    }
    if (fill(arriving_.body, body_bytes_, bytes)) deliver();
  }
  if (open()) owner_.on_received(*this);
}

bool Link::begin_frame() {
  Reader in(header_);
  body_bytes_ = in.fixed(4);
  arriving_.call = in.fixed(4);
  arriving_.type = static_cast<Frame::Type>(in.fixed(1));
  arriving_.method = in.fixed(1);
  if (body_bytes_ > kMaxMessageBytes || arriving_.type > Frame::Type::kPong) {
    ++traffic_.refused;
    lose("it sent a malformed frame");
    return false;
  }
  arriving_.body.reserve(body_bytes_);
  return true;
}

void Link::deliver() {
  header_.clear();
  Frame frame = std::exchange(arriving_, {});
  // Only the caller pings and sends requests, so nothing that the other end sends can make it queue more.
  const bool asks = frame.type == Frame::Type::kPing || frame.type == Frame::Type::kRequest;
  if (asks && !address_.empty()) return lose("it sent a request on a connection that it had accepted");
  if (frame.type == Frame::Type::kPing) return send_frame({Frame::Type::kPong});
  if (frame.type != Frame::Type::kPong) owner_.on_frame(*this, std::move(frame));
}

void Link::on_written(size_t bytes, bool waited) {
  scope().wire_bytes += bytes;
  if (waited) heard();  // The peer is reading, and a ping may be stuck behind a large message.
}

void Link::heard() {
  last_heard_ = monotonic_now();
  pinged_at_ = kForever;
}

void Link::check(Nanos now, const NetRuntime::Options& limits) {
  const Nanos silence = now - last_heard_;
  if (!open()) {
    if (silence > (connected() ? kHandshakeLimit : limits.connect_limit)) lose("connecting timed out");
    return;
  }
  // Only the caller closes a live link, so no request is lost to a close that crossed it.
  if (address_.empty()) {
    if (silence > 2 * limits.idle_limit) lose("idle");
    return;
  }
  // A ping must be answered even if the calls that prompted it have since timed out.
  // The caller's handshake ends first, so until a frame comes the peer may still have its own to finish.
  const Nanos patience = has_spoken_ ? limits.silence_limit / 2 : kHandshakeLimit;
  if (now - pinged_at_ > patience) return lose("it has stopped answering");
  const bool owed = calls_pending > 0 || last_used_ > last_heard_;
  if (owed && pinged_at_ == kForever && silence > limits.silence_limit / 2) {
    pinged_at_ = now;
    send_frame({Frame::Type::kPing});
  }
  if (calls_pending == 0 && now - last_used_ > limits.idle_limit) lose("idle");
}

}  // namespace cw::io
