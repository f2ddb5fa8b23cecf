#include "lab/live/follower.h"

#include <nlohmann/json.hpp>
#include <set>

#include "base/verdict_text.h"
#include "lab/live/station_runner.h"
#include "os/clock.h"

namespace cw::lab {
namespace {

using nlohmann::json;

constexpr Nanos kSilence = 2 * kSecond;
constexpr Nanos kCurrentFor = 1970 * kMillisecond;  // As docs/reference/api.md tells readers.
constexpr Nanos kLeastRetry = 100 * kMillisecond;
constexpr Nanos kMostRetry = kSecond;

}  // namespace

Heard heard_verdict(const json& object, Nanos read) {
  Result<Verdict> verdict = verdict_from_json(object);
  if (!verdict) throw std::invalid_argument(verdict.error().message);
  Heard heard{.read = read, .verdict = std::move(*verdict), .sequence = object.at("sequence")};
  for (const auto& member : object.items()) {
    if (member.key() == "cursor") continue;
    heard.digest =
        scramble(heard.digest + std::hash<std::string>()(member.key()), std::hash<json>()(member.value()));
  }
  return heard;
}

Follower::Follower(std::unique_ptr<http::Client> client, Chains chains, Handler handler)
    : client_(std::move(client)),
      chains_(std::move(chains)),
      handler_(std::move(handler)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

std::string Follower::why_behind() const {
  const std::scoped_lock lock(mutex_);
  return why_behind_;
}

void Follower::set_why_behind(std::string why) {
  const std::scoped_lock lock(mutex_);
  why_behind_ = std::move(why);
}

void Follower::hear_verdict(const json& object, Nanos read) {
  const auto& chain = object.at("chain").get_ref<const std::string&>();
  Heard heard = heard_verdict(object, read);
  heard.vni = chains_.at(chain);
  cursors_[chain] = object.at("cursor");
  handler_(chain, std::move(heard));
}

void Follower::hear_status(const json& status, Nanos read) {
  const auto behind = status.at("behind_chains").get<std::set<std::string>>();
  const Nanos said = std::min(read, client_->sent_at() + (lab_now() - io::monotonic_now()) +
                                        status.at("elapsed_ms").get<Nanos>() * kMillisecond);
  const json age =
      behind.empty() ? status.at("freshness").at("age_ms") : status.value("others_age_ms", json());
  const Nanos lapses = age.is_number() ? said - age.get<Nanos>() * kMillisecond + kCurrentFor : kForever;
  for (const auto& [chain, vni] : chains_) {
    const bool current = !behind.contains(chain);
    handler_(chain, {.what = current ? Heard::What::kCurrent : Heard::What::kBehind,
                     .vni = vni,
                     .read = current ? said : read,
                     .lapses = lapses});
  }
  set_why_behind(
      behind.empty() ? "" : fmt::format("{} chains are behind, such as {}", behind.size(), *behind.begin()));
}

void Follower::hear(std::string_view line) {
  const Nanos read = lab_now();
  try {
    const json object = json::parse(line);
    if (object.contains("status")) return hear_status(object["status"], read);
    if (object.contains("error")) return cut_off(object["error"]);
    hear_verdict(object, read);
  } catch (const std::exception& error) {
    const auto& [chain, vni] = *chains_.begin();
    handler_(chain, {.what = Heard::What::kGarbled,
                     .vni = vni,
                     .read = read,
                     .problem = fmt::format("{} in {}", error.what(), line.substr(0, 200))});
  }
}

void Follower::cut_off(const std::string& problem) {
  for (const auto& [chain, vni] : chains_) {
    handler_(chain, {.what = Heard::What::kBehind, .vni = vni, .read = lab_now(), .problem = problem});
  }
  set_why_behind(problem);
}

std::string Follower::request_body() const {
  json body;
  for (const auto& [chain, vni] : chains_) {
    json& entry = body["chains"].emplace_back(json{{"name", chain}});
    if (cursors_.contains(chain)) entry["cursor"] = cursors_.at(chain);
  }
  return body.dump(-1, ' ', false, json::error_handler_t::replace);
}

void Follower::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "follower");
  Nanos retry = kLeastRetry;
  const auto on_line = [&](std::string_view line) {
    retry = kLeastRetry;
    hear(line);
    return !stop.stop_requested();
  };
  while (!stop.stop_requested()) {
    const Result<http::Response> ended = client_->stream("/v1/follow", kSilence, on_line, request_body());
    if (stop.stop_requested()) return;
    cut_off(ended ? fmt::format("HTTP {} {}", ended->status, ended->body) : ended.error().message);
    sleep_until(lab_now() + retry);
    retry = std::min(kMostRetry, 2 * retry);
  }
}

}  // namespace cw::lab
