#include "net/http_session.h"

#include <fmt/compile.h>

#include <boost/asio/ip/network_v6.hpp>
#include <boost/beast/http/status.hpp>

#include "os/clock.h"

namespace cw::http {
namespace {

namespace beast = boost::beast::http;

constexpr Nanos kLinger = 2 * kSecond;  // For a client to read a refusal and hang up.
constexpr size_t kSmallAnswerBytes = 16 << 10;

// One host can have all the addresses of a /64.
std::string origin_of(const boost::asio::ip::address& client) {
  if (client.is_v4() || client.to_v6().is_v4_mapped()) return client.to_string();
  return boost::asio::ip::network_v6(client.to_v6(), 64).canonical().to_string();
}

// Stands for one request. It lets go of the session when its response ends, so it cannot touch the next.
class SessionResponder final : public Responder {
 public:
  explicit SessionResponder(std::shared_ptr<Session> session) : session_(std::move(session)) {}
  ~SessionResponder() override { end(); }

  void respond(Response response) override {
    if (!closed()) std::exchange(session_, {})->respond(response);
  }
  void begin(Response head) override {
    if (!closed()) session_->begin(head);
  }
  void write(std::string piece, std::function<void()> written) override {
    if (!closed()) session_->write(piece, std::move(written));
  }
  void end() override {
    if (!closed()) std::exchange(session_, {})->finish();
  }
  Status charge_to(const std::string& account) override {
    return closed() ? Status() : session_->charge_to(account);
  }
  bool closed() const override { return !session_ || session_->closed(); }

 private:
  std::shared_ptr<Session> session_;
};

}  // namespace

Session::Session(io::EventLoop& loop, io::TlsSession tls, std::shared_ptr<ServerState> server)
    : Channel(loop.context(), std::move(tls)), loop_(loop), server_(std::move(server)) {
  join("");
  await_request();
}

void Session::enter(Phase phase) {
  phase_ = phase;
  last_progress_ = io::monotonic_now();
  if (account_ == nullptr) return;
  release_account();
  if (phase == Phase::kReading) idle_place_ = account_->idle.insert(account_->idle.end(), this);
}

void Session::join(const std::string& account) {
  account_ = &server_->accounts[account];
  ++account_->connections;
}

// Gives back what the last phase held.
void Session::release_account() {
  if (idle_place_) account_->idle.erase(*std::exchange(idle_place_, {}));
  account_->unread_bytes -= std::exchange(unread_bytes_, 0);
}

void Session::leave_account() {
  if (account_ == nullptr) return;
  release_account();
  --std::exchange(account_, nullptr)->connections;
}

Status Session::charge_to(const std::string& account) {
  leave_account();
  join(account);
  const size_t most = server_->options.max_account_requests;
  if (account_->connections - account_->idle.size() <= most) return {};
  return fail(Code::kLimit, "a client may have {} requests and streams open on one server", most);
}

void Session::await_request() {
  enter(Phase::kReading);
  reader_.emplace(server_->options.max_header_bytes, server_->options.max_body_bytes);
}

void Session::on_bytes(std::string_view bytes) {
  if (phase_ == Phase::kClosing || (phase_ != Phase::kReading && !keep_alive_)) return;
  unparsed_.append(bytes);
  parse();
  if (unparsed_.size() > server_->options.max_header_bytes) lose("too much was sent ahead");
}

void Session::parse() {
  if (phase_ != Phase::kReading || unparsed_.empty()) return;
  const bool had_head = reader_->has_head();
  if (const auto refusal = reader_->read(unparsed_)) return refuse(refusal->status, refusal->why);
  if (!reader_->has_head() || !admit()) return;
  if (reader_->done()) return dispatch();
  if (!had_head && reader_->header(beast::field::expect) == "100-continue")
    send("HTTP/1.1 100 Continue\r\n\r\n");
}

bool Session::admit() {
  admitted_ |= server_->sessions.size() <= server_->options.max_connections;
  if (!admitted_) {
    refuse(503, fmt::format("the limit of {} connections is reached", server_->options.max_connections));
    return false;
  }
  hold(reader_->body_bytes());
  // The account that holds the most gives up its oldest, so unfinished bodies hurt no other.
  while (server_->held_bytes > server_->options.max_held_bytes) {
    const auto most =
        std::ranges::max_element(server_->uploads, {}, [](const auto& of) { return of.second.bytes; });
    const std::shared_ptr oldest = server_->sessions.at(most->second.sessions.front());
    oldest->refuse(503, "too many large requests are arriving at once");
  }
  return phase_ == Phase::kReading;
}

void Session::hold(size_t body_bytes) {
  if (body_bytes == held_bytes_) return;
  if (held_bytes_ == 0) {
    const Request head{
        .headers = {{"authorization", std::string(reader_->header(beast::field::authorization))}}};
    uploads_ = server_->uploads.try_emplace(server_->router.account_of(head)).first;
    upload_place_ = uploads_->second.sessions.insert(uploads_->second.sessions.end(), this);
  }
  const size_t more = body_bytes - held_bytes_;
  held_bytes_ = body_bytes;
  uploads_->second.bytes += more;
  server_->held_bytes += more;
}

void Session::release_held() {
  if (held_bytes_ == 0) return;
  uploads_->second.bytes -= held_bytes_;
  uploads_->second.sessions.erase(upload_place_);
  if (uploads_->second.sessions.empty()) server_->uploads.erase(uploads_);
  server_->held_bytes -= std::exchange(held_bytes_, 0);
}

void Session::dispatch() {
  keep_alive_ = reader_->keeps_alive();
  Request request = reader_->take();
  request.origin = origin_of(peer().address());
  reader_.reset();
  release_held();
  unparsed_.shrink_to_fit();
  head_only_ = request.method == "HEAD";
  if (head_only_) request.method = "GET";
  enter(Phase::kHandling);
  server_->router.dispatch(std::move(request), std::make_shared<SessionResponder>(
                                                   std::static_pointer_cast<Session>(shared_from_this())));
}

void Session::refuse(int status, std::string_view why) {
  reader_.reset();
  release_held();
  unparsed_.clear();
  keep_alive_ = head_only_ = false;
  respond(error_response(status, why));
}

void Session::send_head(const Response& response, std::string_view framing) {
  std::string head = fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nX-Content-Type-Options: nosniff\r\n{}\r\n", response.status,
      std::string_view(beast::obsolete_reason(beast::int_to_status(response.status))), response.content_type,
      framing);
  for (const auto& [name, value] : response.headers) head += fmt::format("{}: {}\r\n", name, value);
  send(head + (keep_alive_ ? "\r\n" : "Connection: close\r\n\r\n"));
}

void Session::respond(const Response& response) {
  if (phase_ == Phase::kStreaming) return finish();
  const size_t size = response.body.size();
  const bool counted = size > kSmallAnswerBytes && !head_only_ && account_ != &server_->accounts[""];
  if (const size_t most = server_->options.max_account_bytes; counted && account_->unread_bytes >= most) {
    return respond(error_response(
        429, fmt::format("{} bytes of this client's answers are waiting to be read; read them first", most)));
  }
  send_head(response, fmt::format("Content-Length: {}", response.body.size()));
  if (!head_only_) send(response.body);
  enter(Phase::kSending);
  if (counted) account_->unread_bytes += unread_bytes_ = size;
}

void Session::begin(const Response& head) {
  if (phase_ != Phase::kHandling) return;
  if (head_only_) return refuse(405, "a stream cannot be asked for with HEAD");
  send_head(head, "Transfer-Encoding: chunked");
  enter(Phase::kStreaming);
  write(head.body, {});
}

void Session::write(std::string_view piece, std::function<void()> written) {
  if (phase_ != Phase::kStreaming) return;
  if (queued() > server_->options.max_queued_bytes) return close();  // check() clears it away.
  if (queued() == 0) last_progress_ = io::monotonic_now();
  if (!piece.empty()) send({fmt::format(FMT_COMPILE("{:x}\r\n"), piece.size()), piece, "\r\n"});
  if (written) on_drained_.push_back(std::move(written));
  if (queued() == 0) loop_.post([this, self = shared_from_this()] { notify_written(); });
}

void Session::finish() {
  if (phase_ == Phase::kHandling) return respond(error_response(503, "the request was given up"));
  if (phase_ != Phase::kStreaming) return;
  send("0\r\n\r\n");
  enter(Phase::kSending);
}

void Session::on_written(size_t, bool) {
  if (phase_ == Phase::kStreaming || phase_ == Phase::kSending) last_progress_ = io::monotonic_now();
  notify_written();
  if (phase_ != Phase::kSending || queued() > 0) return;
  if (keep_alive_) {
    await_request();
    return parse();
  }
  // Closing with unread input would reset the connection, and the client might never see the response.
  finish_sending();
  enter(Phase::kClosing);
}

void Session::notify_written() {
  if (queued() > 0 || closed()) return;
  for (const auto& written : std::exchange(on_drained_, {})) written();
}

void Session::check(Nanos now) {
  if (closed()) return on_lost({});
  const bool clients_turn = phase_ == Phase::kReading || phase_ == Phase::kClosing || queued() > 0;
  const Nanos limit = phase_ == Phase::kClosing ? kLinger : server_->options.io_timeout;
  if (clients_turn && now - last_progress_ > limit) lose("too slow");
}

void Session::on_lost(const std::string&) {
  release_held();
  leave_account();
  on_drained_.clear();
  server_->sessions.erase(this);
}

}  // namespace cw::http
