#pragma once

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <optional>

#include "net/http.h"

namespace cw::http {

// Reads one request from bytes that come in any pieces. It does no I/O.
//
// At most `max_header_bytes` may come before the body, between two of its chunks, or after it. Beast's own
// limit holds only for what one call is given, and not for trailers, so this counts for itself.
class RequestReader {
 public:
  struct Refusal {
    int status = 400;
    std::string why;
  };

  RequestReader(size_t max_header_bytes, size_t max_body_bytes);

  // Takes what it can from the front of `bytes`. After a refusal the reader is of no more use.
  std::optional<Refusal> read(std::string& bytes);

  bool has_head() const { return parser_.is_header_done(); }
  bool done() const { return parser_.is_done(); }
  size_t body_bytes() const { return parser_.get().body().size(); }

  // Of the request so far. Empty if it has none.
  std::string_view header(boost::beast::http::field name) const { return parser_.get()[name]; }

  // Once it is done().
  bool keeps_alive() const { return parser_.get().keep_alive(); }
  Request take();

 private:
  boost::beast::http::request_parser<boost::beast::http::string_body> parser_;
  const size_t max_header_bytes_;
  const size_t max_body_bytes_;
  size_t since_body_ = 0;  // Bytes taken since the head began or ended, or since the last byte of the body.
};

}  // namespace cw::http
