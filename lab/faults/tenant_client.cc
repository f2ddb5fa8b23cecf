#include "lab/faults/tenant_client.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "lab/live/station_runner.h"
#include "os/files.h"

namespace cw::lab {
namespace {

using nlohmann::json;

constexpr Nanos kPatience = 3 * kSecond;
constexpr int kOk = 200;
constexpr int kUnavailable = 503;

Page parse_page(const std::string& body, Nanos asked) {
  const Nanos read = lab_now();
  const json answer = json::parse(body);
  Page page{.cursor = answer.at("cursor"), .at_end = !answer.at("more").get<bool>()};
  for (const json& object : answer.at("verdicts")) page.verdicts.push_back(heard_verdict(object, read));
  const json& age = answer.at("freshness").at("age_ms");
  if (!answer.at("freshness").at("behind").get<bool>() && (age.is_null() || age > 2000))
    throw std::invalid_argument("it is called current at an age of " + age.dump());
  if (page.at_end && !age.is_null()) page.complete_through = asked - age.get<Nanos>() * kMillisecond;
  return page;
}

}  // namespace

Result<std::unique_ptr<http::Client>> open_gateways(const Plan& plan, const std::filesystem::path& token_file,
                                                    size_t first, Nanos withheld) {
  const Result<std::string> token = io::read_trimmed(token_file);
  if (!token) return token.error();
  std::vector<std::string> urls = plan.gateway_urls();
  std::ranges::rotate(urls, urls.begin() + first % urls.size());
  return http::Client::open({.urls = urls,
                             .token = *token,
                             .authority = plan.settings.data.authority(),
                             .timeout = kPatience + withheld});
}

Result<Page> read_page(http::Client& client, const std::string& chain, const std::string& cursor) {
  const Nanos asked = lab_now();
  const auto answer =
      client.request("GET", fmt::format("/v1/chains/{}/verdicts?limit=5000{}", http::escape(chain),
                                        cursor.empty() ? "" : "&cursor=" + http::escape(cursor)));
  if (!answer) return fail(Code::kUnavailable, "{}: {}", chain, answer.error().message);
  if (answer->status != kOk) {
    return fail(answer->status == kUnavailable ? Code::kUnavailable : Code::kInvalid, "{}: HTTP {} {}", chain,
                answer->status, answer->body);
  }
  try {
    return parse_page(answer->body, asked);
  } catch (const std::exception& error) {
    return fail(Code::kInvalid, "{}: {}", chain, error.what());
  }
}

std::vector<std::string> try_overstepping(http::Client& client, const std::string& own_chain,
                                          const std::string& other_tenant, const std::string& other_chain) {
  const std::string other = "/v1/chains/" + http::escape(other_chain);
  const std::vector<std::pair<std::string, std::string>> requests = {
      {"GET", other + "/verdicts"},
      {"GET", other + "/verdicts?tenant=" + http::escape(other_tenant)},
      {"GET", other + "/flows"},
      {"GET", "/v1/operator/chains"},
      {"POST", "/v1/operator/chains/" + http::escape(own_chain) + "/rotate-key"}};
  std::vector<std::string> allowed;
  for (const auto& [method, target] : requests) {
    const auto answer = client.request(method, target);
    if (!answer) return allowed;
    if (answer->status == kOk) allowed.push_back(fmt::format("{} {}", method, target));
  }
  for (const char* target : {"/v1/chains", "/v1/incidents?limit=20"}) {
    const auto answer = client.request("GET", target);
    if (answer && answer->body.find(json(other_chain).dump()) != std::string::npos)
      allowed.push_back(fmt::format("GET {} names {}", target, other_chain));
  }
  const json follow = {{"chains", {{{"name", other_chain}, {"tenant", other_tenant}}}}};
  const auto on_line = [&](std::string_view line) {
    if (!line.starts_with("{\"error\"")) allowed.push_back("POST /v1/follow " + follow.dump());
    return false;
  };
  (void)client.stream("/v1/follow", kPatience, on_line, follow.dump());
  return allowed;
}

}  // namespace cw::lab
