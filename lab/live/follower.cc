#include "lab/live/follower.h"

#include <nlohmann/json.hpp>

#include "base/verdict_text.h"
#include "lab/live/station_runner.h"

namespace cw::lab {
namespace {

constexpr Nanos kSilence = 2 * kSecond;
constexpr Nanos kLeastRetry = 100 * kMillisecond;
constexpr Nanos kMostRetry = kSecond;

}  // namespace

Follower::Follower(std::unique_ptr<http::Client> client, const std::string& chain, bool from_start,
                   Handler handler)
    : client_(std::move(client)),
      target_(fmt::format("/v1/chains/{}/verdicts?follow=true", http::escape(chain))),
      position_(from_start ? "" : "&last=0"),
      handler_(std::move(handler)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Follower::tell(Heard heard) {
  if (heard.what != Heard::What::kVerdict) current_ = heard.what == Heard::What::kCurrent;
  handler_(std::move(heard));
}

void Follower::hear(std::string_view line) {
  Heard heard{.read = lab_now()};
  try {
    const auto object = nlohmann::json::parse(line);
    const bool status = object.contains("status");
    const nlohmann::json& body = status ? object["status"] : object;
    position_ = "&cursor=" + http::escape(body.at("cursor").get<std::string>());
    if (status) {
      heard.what =
          body.at("freshness").at("behind").get<bool>() ? Heard::What::kBehind : Heard::What::kCurrent;
    } else {
      Result<Verdict> verdict = verdict_from_json(object);
      if (!verdict) throw std::invalid_argument(verdict.error().message);
      heard.verdict = std::move(*verdict);
      heard.sequence = object.at("sequence");
    }
  } catch (const std::exception& error) {
    heard.what = Heard::What::kGarbled;
    heard.problem = fmt::format("{} in {}", error.what(), line.substr(0, 200));
  }
  tell(std::move(heard));
}

void Follower::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "follower");
  Nanos retry = kLeastRetry;
  const auto on_line = [&](std::string_view line) {
    retry = kLeastRetry;
    hear(line);
    return !stop.stop_requested();
  };
  while (true) {
    const Result<http::Response> ended = client_->stream(target_ + position_, kSilence, on_line);
    if (stop.stop_requested()) return;
    tell({.what = Heard::What::kBehind,
          .read = lab_now(),
          .problem = ended ? fmt::format("HTTP {} {}", ended->status, ended->body) : ended.error().message});
    sleep_until(lab_now() + retry);
    if (stop.stop_requested()) return;
    retry = std::min(kMostRetry, 2 * retry);
  }
}

}  // namespace cw::lab
