#include "net/http.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/url.hpp>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/text.h"

namespace cw::http {
namespace {

namespace urls = boost::urls;

// Fills the request's query, and returns its path's segments.
Result<std::vector<std::string>> parse_target(Request& request) {
  const auto url = urls::parse_origin_form(request.target);
  if (!url)
    return fail(Code::kInvalid, "the address has a malformed % escape, or a character that needs one");
  urls::encoding_opts form;
  form.space_as_plus = true;
  for (const auto field : url->encoded_params()) {
    const std::string name = field.key.decode(form);
    if (!name.empty() && !request.query.emplace(name, field.value.decode(form)).second)
      return fail(Code::kInvalid, "\"{}\" is given twice", name);
  }
  std::vector<std::string> segments;
  for (const std::string_view segment : split({url->encoded_path().data(), url->encoded_path().size()}, '/'))
    segments.push_back(urls::pct_string_view(segment.data(), segment.size()).decode());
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
  const std::vector<std::string_view> segments = split(pattern, '/');
  routes_.push_back({std::move(method), {segments.begin(), segments.end()}, std::move(handler)});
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

std::string escape(std::string_view text) { return urls::encode(text, urls::unreserved_chars); }

}  // namespace cw::http
