#include "io/http.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/result.h"

namespace cw::http {
namespace {

std::vector<std::string> split(std::string_view text, char separator) {
  std::vector<std::string> pieces(1);
  for (const char c : text) c == separator ? void(pieces.emplace_back()) : pieces.back().push_back(c);
  return pieces;
}

Status unescape(std::string& text) {
  std::string plain;
  for (size_t i = 0; i < text.size(); ++i) {
    auto byte = static_cast<uint8_t>(text[i]);
    if (byte == '%') {
      const char* digits = text.data() + i + 1;
      if (i + 3 > text.size() || std::from_chars(digits, digits + 2, byte, 16).ptr != digits + 2) {
        return fail(Code::kInvalid, "the address has a malformed % escape");
      }
      i += 2;
    }
    plain.push_back(static_cast<char>(byte));
  }
  text = std::move(plain);
  return {};
}

Status parse_query(std::string query, Fields& fields) {
  std::ranges::replace(query, '+', ' ');
  for (const std::string& field : split(query, '&')) {
    if (field.empty()) continue;
    const size_t equals = field.find('=');
    std::string name = field.substr(0, equals);
    std::string value = equals == std::string::npos ? "" : field.substr(equals + 1);
    for (std::string* text : {&name, &value}) {
      if (Status decoded = unescape(*text); !decoded) return decoded;
    }
    if (!fields.emplace(name, value).second) return fail(Code::kInvalid, "\"{}\" is given twice", name);
  }
  return {};
}

// Fills the request's query, and returns its path's segments.
Result<std::vector<std::string>> parse_target(Request& request) {
  const size_t mark = request.target.find('?');
  if (mark != std::string::npos) {
    if (Status parsed = parse_query(request.target.substr(mark + 1), request.query); !parsed) {
      return parsed.error();
    }
  }
  std::vector<std::string> segments = split(std::string_view(request.target).substr(0, mark), '/');
  for (std::string& segment : segments) {
    if (Status decoded = unescape(segment); !decoded) return decoded.error();
  }
  return segments;
}

std::optional<Fields> match(const std::vector<std::string>& pattern, const std::vector<std::string>& path) {
  if (pattern.size() != path.size()) return std::nullopt;
  Fields params;
  for (size_t i = 0; i < path.size(); ++i) {
    if (pattern[i].starts_with('{') && !path[i].empty()) {
      params.emplace(pattern[i].substr(1, pattern[i].size() - 2), path[i]);
    } else if (pattern[i] != path[i]) {
      return std::nullopt;
    }
  }
  return params;
}

}  // namespace

std::string_view Request::bearer_token() const {
  constexpr std::string_view kScheme = "Bearer ";
  const auto header = headers.find("authorization");
  if (header == headers.end() || !boost::algorithm::istarts_with(header->second, kScheme)) return {};
  return std::string_view(header->second).substr(kScheme.size());
}

Response error_response(int status, std::string_view message) {
  const nlohmann::json body{{"error", message}};
  return {.status = status,
          .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"};
}

void Router::add(std::string method, std::string_view pattern, Handler handler) {
  routes_.push_back({std::move(method), split(pattern, '/'), std::move(handler)});
}

void Router::dispatch(Request request, std::shared_ptr<Responder> responder) const {
  const auto path = parse_target(request);
  if (!path) return responder->respond(error_response(400, path.error().message));
  std::vector<std::string_view> allowed;
  for (const Route& route : routes_) {
    std::optional<Fields> params = match(route.segments, *path);
    if (!params) continue;
    if (route.method == request.method) {
      request.params = std::move(*params);
      return route.handler(std::move(request), std::move(responder));
    }
    allowed.push_back(route.method);
  }
  if (allowed.empty()) return responder->respond(error_response(404, "there is no such path"));
  const std::string methods = fmt::to_string(fmt::join(allowed, ", "));
  Response refusal = error_response(405, "this path takes only " + methods);
  refusal.headers["Allow"] = methods;
  responder->respond(std::move(refusal));
}

std::string escape(std::string_view text) {
  std::string escaped;
  for (const unsigned char c : text) {
    const bool plain = std::isalnum(c) || c == '-' || c == '.' || c == '_' || c == '~';
    escaped += plain ? std::string(1, c) : fmt::format("%{:02X}", c);
  }
  return escaped;
}

}  // namespace cw::http
