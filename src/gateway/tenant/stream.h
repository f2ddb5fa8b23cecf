#pragma once

#include "gateway/tenant/answers.h"
#include "gateway/tenant/stream_allowance.h"

namespace cw::node::tenant {

class Stream;
class Streams;

// What one tenant's streams use together.
struct StreamUse {
  size_t streams = 0;
  size_t chains = 0;
  size_t backlog = 0;
  std::deque<std::shared_ptr<Stream>> unflushed;
  StreamAllowance allowance;
};

// A response that goes on, one JSON object a line.
class Stream : public std::enable_shared_from_this<Stream> {
 public:
  Stream(Share share, std::string token, std::shared_ptr<http::Responder> responder)
      : share_(std::move(share)), token_(std::move(token)), responder_(std::move(responder)) {}
  virtual ~Stream() = default;

  const Share& share() const { return share_; }
  const std::string& token() const { return token_; }
  bool closed() const { return ended_ || responder_->closed(); }

  // The reader is slow, or its tenant has had its share, so it is to get nothing more for now.
  bool blocked() const;
  void spend(size_t bytes) { use_->allowance.spend(bytes); }

  void begin();
  void write(std::string_view lines);

  // Says why in a last line, or answers with the error if the stream has not begun.
  void end(const Error& error);

  // A reader that asks again finds the chain's heir, or that there is none.
  void end_if_freed(ChainId chain);

  // Writes a status line if one is due, or if the stream has fallen behind or caught up.
  void tick(Nanos now);

  // How many chains it follows.
  virtual size_t chains() const = 0;

  // Runs when the socket has taken some of its lines.
  std::function<void()> on_written;

 protected:
  const control::Directory& directory() const;

  // The moment up to which all has been written, on the gateway's clock.
  virtual Nanos complete_at() const = 0;

  // The same, for those of its parts that are not behind; kForever if all are.
  virtual Nanos least_current(Nanos now) const;

  // Whether it begins, and says that it is behind, while the ledger has yet to answer.
  virtual bool begins_unanswered() const { return false; }

  // The stream's own members of a status. They are text, since a gateway may write 20,000 statuses a second.
  virtual std::string status(Nanos now) = 0;

 private:
  friend class Streams;

  void flush();
  void renew_status(Nanos now);
  void write_status(Nanos now);

  const Share share_;
  const std::string token_;
  const std::shared_ptr<http::Responder> responder_;
  bool begun_ = false;
  bool ended_ = false;
  Streams* streams_ = nullptr;  // Both are set when it is admitted.
  StreamUse* use_ = nullptr;
  std::string unflushed_;
  Nanos asked_at_ = 0;  // When its request arrived.
  Nanos admitted_at_ = 0;
  size_t backlog_ = 0;
  uint64_t turn_ = 0;
  uint64_t ticks_ = 0;
  std::optional<bool> said_behind_;
  Nanos vouched_ = kForever;  // What least_current() was at the last status.
};

// A gateway's open streams. It holds them to the limits, keeps their status lines coming, and ends those
// whose token is withdrawn.
class Streams {
 public:
  explicit Streams(LedgerAccess& ledger);

  // Fails with kUnavailable if no group has lately said whose tokens are good.
  Status tokens_known() const;

  // The same if the directory is too old to say that a token, tenant or chain does not exist.
  Status absence_known() const;

  Nanos synced_at() const { return ledger_.synced_at(); }

  // Fails with kLimit. When the gateway is full, a tenant with more streams gives one up.
  Status admit(const std::shared_ptr<Stream>& stream, Nanos asked_at);

  size_t size() const { return streams_.size(); }

 private:
  friend class Stream;

  void make_room(const StreamUse& asking);
  void flush_soon();
  void take_turn(uint64_t turn);
  void drop_closed();
  void end_unauthorised();

  LedgerAccess& ledger_;
  Runtime& runtime_;
  const control::Directory& directory_;
  std::pair<uint64_t, Nanos> checked_;  // The revision and the second at which the tokens were last checked.
  uint64_t admitted_ = 0;
  Nanos next_check_ = 0;
  Nanos next_turn_;
  bool flushing_ = false;
  std::vector<std::shared_ptr<Stream>> streams_;
  std::map<std::string, StreamUse> use_;  // By tenant.
};

}  // namespace cw::node::tenant
