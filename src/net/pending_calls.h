#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>
#include <set>

#include "net/link.h"

namespace cw::io {

// The calls that await an answer. Each ends exactly once: by answer, by deadline or with its link.
//
// One timer serves all deadlines, and is not moved when a call ends. So a call that is answered in time
// costs no system call here.
class PendingCalls {
 public:
  explicit PendingCalls(boost::asio::io_context& context) : timer_(context) {}

  // Returns the call's number on the link. The link must live until fail_all().
  uint32_t add(Link& link, Nanos timeout, Runtime::Reply reply);

  // Does nothing if the call has already ended.
  void finish(Link& link, uint32_t number, Result<std::string> outcome);

  void fail_all(Link& link, const Error& error);

 private:
  using Id = std::pair<Link*, uint32_t>;

  struct Call {
    Nanos deadline = 0;
    Runtime::Reply reply;
  };

  void wake_by(Nanos deadline);
  void expire();

  std::map<Id, Call> calls_;
  std::set<std::pair<Nanos, Id>> deadlines_;
  boost::asio::steady_timer timer_;
  Nanos wakes_at_ = kForever;
  uint32_t next_number_ = 0;
};

}  // namespace cw::io
