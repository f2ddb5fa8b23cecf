#pragma once

#include <list>
#include <optional>
#include <unordered_map>

#include "net/channel.h"
#include "net/http_server.h"
#include "net/request_reader.h"

namespace cw::http {

class Session;

// What the connections of one client, such as a tenant, hold together.
struct Account {
  size_t connections = 0;
  std::list<Session*> idle;  // Those that wait for a request, the longest first.
  size_t unread_bytes = 0;
};

// One account's requests whose bodies are still arriving.
struct Uploads {
  size_t bytes = 0;
  std::list<Session*> sessions;  // The oldest first.
};

// What a server's sessions share. It lives as long as any of them.
struct ServerState {
  Server::Options options;
  const Router& router;
  std::unordered_map<Session*, std::shared_ptr<Session>> sessions;
  size_t held_bytes = 0;
  std::map<std::string, Uploads> uploads;   // By account. None is empty.
  std::map<std::string, Account> accounts;  // Connections begin in "".
};

// One client's connection. It handles one request at a time.
class Session final : public io::Channel {
 public:
  Session(io::EventLoop& loop, io::TlsSession tls, std::shared_ptr<ServerState> server);

  // The parts of a Responder. finish() ends the response in whatever state it is.
  void respond(const Response& response);
  void begin(const Response& head);
  void write(std::string_view piece, std::function<void()> written);
  void finish();
  Status charge_to(const std::string& account);

  Nanos idle_for(Nanos now) const { return now - last_progress_; }

  // Drops the client if it has been too slow to send or to read.
  void check(Nanos now);

  using Channel::lose;

 private:
  enum class Phase : uint8_t { kReading, kHandling, kStreaming, kSending, kClosing };

  void on_bytes(std::string_view bytes) override;
  void on_written(size_t bytes, bool waited) override;
  void on_lost(const std::string& why) override;

  void enter(Phase phase);
  void await_request();
  void parse();
  bool admit();
  void dispatch();
  void refuse(int status, std::string_view why);
  void hold(size_t body_bytes);
  void release_held();
  void join(const std::string& account);
  void leave_account();
  void release_account();
  void send_head(const Response& response, std::string_view framing);
  void notify_written();

  io::EventLoop& loop_;
  const std::shared_ptr<ServerState> server_;
  std::optional<RequestReader> reader_;
  std::string unparsed_;
  std::vector<std::function<void()>> on_drained_;
  size_t held_bytes_ = 0;
  std::map<std::string, Uploads>::iterator uploads_;  // Both are good while it holds any.
  std::list<Session*>::iterator upload_place_;
  Account* account_ = nullptr;  // Until the connection is lost.
  std::optional<std::list<Session*>::iterator> idle_place_;
  size_t unread_bytes_ = 0;
  Nanos last_progress_ = 0;
  Phase phase_ = Phase::kReading;
  bool admitted_ = false;
  bool keep_alive_ = true;
  bool head_only_ = false;
};

}  // namespace cw::http
