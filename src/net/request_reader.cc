#include "net/request_reader.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <cassert>

namespace cw::http {

namespace beast = boost::beast::http;

RequestReader::RequestReader(size_t max_header_bytes, size_t max_body_bytes)
    : max_header_bytes_(max_header_bytes), max_body_bytes_(max_body_bytes) {
  assert(max_header_bytes <= 64 << 10);  // Beast throws at a longer field.
  parser_.header_limit(max_header_bytes);
  parser_.body_limit(max_body_bytes);
}

std::optional<RequestReader::Refusal> RequestReader::read(std::string& bytes) {
  size_t used = 0;
  while (used < bytes.size() && !done()) {
    // Beast 1.74 asserts if it looks twice at a last chunk with fewer bytes than the shortest whole one has.
    if (has_head() && parser_.chunked() && bytes[used] == '0' && bytes.size() - used < 5) break;
    const size_t room = max_header_bytes_ - since_body_;
    const std::string_view offered = std::string_view(bytes).substr(used, room);
    const std::pair before(has_head(), body_bytes());
    boost::system::error_code error;
    const size_t taken = parser_.put(boost::asio::buffer(offered), error);
    used += taken;
    since_body_ = before == std::pair(has_head(), body_bytes()) ? since_body_ + taken : 0;

    const bool needs_more = error == beast::error::need_more;
    if (error == beast::error::header_limit || (needs_more && offered.size() == room))
      return Refusal{431, fmt::format("the headers pass the limit of {} bytes", max_header_bytes_)};
    if (error == beast::error::body_limit)
      return Refusal{413, fmt::format("the body passes the limit of {} bytes", max_body_bytes_)};
    if (needs_more) break;
    if (error) return Refusal{400, "malformed request: " + error.message()};
  }
  bytes.erase(0, used);
  return std::nullopt;
}

Request RequestReader::take() {
  assert(done());
  auto message = parser_.release();
  Request request{std::string(message.method_string()), std::string(message.target())};
  for (const auto& field : message)
    request.headers.emplace(boost::algorithm::to_lower_copy(std::string(field.name_string())), field.value());
  request.body = std::move(message.body());
  return request;
}

}  // namespace cw::http
