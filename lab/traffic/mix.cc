#include "lab/traffic/mix.h"

#include <netinet/in.h>

#include <algorithm>
#include <numeric>
#include <utility>

namespace cw::lab {
namespace {

constexpr uint32_t kClients = 0xc6120000;  // 198.18.0.0/16
constexpr uint32_t kServers = 0xc6130000;  // 198.19.0.0/16
constexpr uint32_t kClientPorts = 50'000;
constexpr uint32_t kLeastClientPort = 10'000;

constexpr std::array<uint16_t, 6> kDnsSizes = {78, 86, 94, 110, 142, 238};

constexpr uint16_t kRtpSize = 214;  // 20 ms of G.711.
constexpr Nanos kRtpGap = 20 * kMillisecond;
constexpr double kCallPackets = 2000;
constexpr double kTalkPackets = 250;
constexpr double kMeanSilence = 1.5 * kSecond;

constexpr uint16_t kSegmentSize = 1464;  // Fills a 1,500-byte link once inside VXLAN.
constexpr uint16_t kAckSize = 66;
constexpr Nanos kSegmentGap = 12 * kMicrosecond;  // 1 Gbit/s.
constexpr uint32_t kFirstWindow = 10;
constexpr uint32_t kMaxWindow = 64;
constexpr double kLeastTransfer = 4;
constexpr double kMaxTransfer = 10'000;
constexpr double kTransferShape = 1.2;

constexpr double kShortestSpell = 30 * kMillisecond;
constexpr double kSpellShape = 1.4;
constexpr double kLongestSpell = 5 * kSecond;
constexpr Nanos kBulkRoundTrip = 20 * kMillisecond;

double mean_transfer() {
  const double cut_tail = std::pow(kLeastTransfer / kMaxTransfer, kTransferShape - 1);
  return kLeastTransfer * (kTransferShape - cut_tail) / (kTransferShape - 1);
}

uint32_t at_least_one(double packets) { return std::max<uint32_t>(1, std::lround(packets)); }

// Fills `rates` by Zipf's law and returns their sum.
double fill_zipf(std::span<double> rates, double scale, double cap) {
  for (size_t rank = 0; rank < rates.size(); ++rank) {
    rates[rank] = std::min(cap, scale * std::pow(static_cast<double>(rank + 1), -1.1));
  }
  return std::accumulate(rates.begin(), rates.end(), 0.0);
}

}  // namespace

Connection Offer::connection() const {
  Connection connection{.src_port = src_port, .dest_port = dest_port, .family = 4};
  connection.proto = application == Application::kTcp ? IPPROTO_TCP : IPPROTO_UDP;
  const uint32_t src_bytes = htonl(src);
  const uint32_t dest_bytes = htonl(dest);
  std::memcpy(connection.src.data(), &src_bytes, sizeof src_bytes);
  std::memcpy(connection.dest.data(), &dest_bytes, sizeof dest_bytes);
  return connection;
}

const std::map<std::string, Shares>& named_mixes() {
  static const std::map<std::string, Shares> mixes = {
      {"mix", {}},
      {"dns", {.dns = 1, .rtp = 0, .tcp = 0}},
      {"tunnel", {.dns = 0, .rtp = 0, .tcp = 0, .tunnel = 1}},
      {"paced", {.dns = 0, .rtp = 0, .tcp = 0, .paced = 1}},
      {"bulk", {.dns = 0, .rtp = 0, .tcp = 0.2, .bulk = 0.8}}};
  return mixes;
}

std::vector<double> chain_rates(size_t chains, double total, uint64_t seed, double cap) {
  const size_t quiet = chains * 3 / 10;
  const size_t busy = chains - quiet - chains / 5;
  std::vector<double> rates(chains);
  Random random(seed);
  for (size_t i = busy; i < busy + quiet; ++i) total -= rates[i] = random.between(1, 20);

  double low = 0;
  double high = 1e13;
  for (int step = 0; step < 64; ++step) {
    const double scale = (low + high) / 2;
    (fill_zipf({rates.data(), busy}, scale, cap) < total ? low : high) = scale;
  }
  std::ranges::sort(rates, std::greater());
  return rates;
}

Mix::Mix(double rate, uint64_t seed, Shares shares) : random_(seed), connections_(random_.bits() >> 32) {
  const std::array connection_rates = {rate * shares.dns, rate * shares.rtp / kCallPackets,
                                       rate * shares.tcp / mean_transfer()};
  for (const Application application : {Application::kDns, Application::kRtp, Application::kTcp}) {
    const size_t index = static_cast<size_t>(application);
    if (connection_rates[index] < 1e-8) continue;
    opening_gaps_[index] = kSecond / connection_rates[index];
    open_next(application, 0);
  }

  // Calls outlast a run, so begin with as many as a long run would have, some of them silent.
  const double talk = kTalkPackets * kRtpGap;
  const double calls = rate * shares.rtp * kRtpGap / kSecond * (talk + kMeanSilence) / talk;
  for (auto left = static_cast<uint64_t>(calls + random_.uniform()); left > 0; --left) {
    const bool silent = random_.chance(kMeanSilence / (talk + kMeanSilence));
    open(Application::kRtp, silent ? random_.exponential(kMeanSilence) : random_.between(0, kRtpGap), true);
  }

  open_endless(Pattern::kTunnel, rate * shares.tunnel);
  open_endless(Pattern::kPaced, rate * shares.paced);
  open_endless(Pattern::kBulk, rate * shares.bulk);
}

void Mix::open_endless(Pattern pattern, double rate) {
  if (rate < 1e-3) return;
  open(pattern == Pattern::kTunnel ? Application::kRtp : Application::kTcp, 0, true);
  Sender& sender = senders_.back();
  sender.offer.size = kSegmentSize;
  sender.left = UINT32_MAX;
  sender.pattern = pattern;
  sender.gap = std::llround(kSecond / rate);
  sender.burst_left = sender.window =
      pattern == Pattern::kPaced ? 2 : at_least_one(rate * kBulkRoundTrip / kSecond);
}

void Mix::step_endless(Sender& sender) {
  Nanos& time = sender.offer.time;
  if (sender.pattern == Pattern::kTunnel) {
    const auto spell = [&] {
      return static_cast<Nanos>(std::min(random_.pareto(kShortestSpell, kSpellShape), kLongestSpell));
    };
    time += static_cast<Nanos>(random_.exponential(static_cast<double>(sender.gap) / 2));
    if (time < sender.on_until) return;
    time += spell();
    sender.on_until = time + spell();
    return;
  }
  const Nanos segment_gap = std::min(kSegmentGap, sender.gap);
  time += segment_gap;
  if (--sender.burst_left > 0) return;
  sender.burst_left = sender.window;
  time += sender.window * (sender.gap - segment_gap);
}

void Mix::open_next(Application application, Nanos after) {
  const double gap = random_.exponential(opening_gaps_[static_cast<size_t>(application)]);
  open(application, after + static_cast<Nanos>(gap), false);
}

void Mix::open(Application application, Nanos time, bool begun) {
  if (free_senders_.empty()) {
    free_senders_.push_back(senders_.size());
    senders_.emplace_back();
  }
  const uint32_t index = free_senders_.back();
  free_senders_.pop_back();

  const uint64_t number = connections_++;
  Sender& sender = senders_[index] = {.left = 1, .begun = begun};
  sender.offer = {.time = time,
                  .src = kClients + 1 + static_cast<uint32_t>(number / kClientPorts % 65'000),
                  .dest = kServers + 1 + static_cast<uint32_t>(random_.below(250)),
                  .src_port = static_cast<uint16_t>(kLeastClientPort + number % kClientPorts),
                  .dest_port = 53,
                  .size = kDnsSizes[random_.below(kDnsSizes.size())],
                  .application = application};
  if (application == Application::kRtp) plan_call(sender);
  if (application == Application::kTcp) plan_transfer(sender);
  due_.emplace(time, index);
}

void Mix::plan_call(Sender& call) {
  call.offer.dest_port = 16'384 + 2 * random_.below(8'000);
  call.offer.size = kRtpSize;
  call.left = at_least_one(random_.exponential(kCallPackets));
  call.burst_left = at_least_one(random_.exponential(kTalkPackets));
}

void Mix::plan_transfer(Sender& transfer) {
  transfer.offer.dest_port = 443;
  transfer.offer.size = random_.below(3) == 0 ? kAckSize : kSegmentSize;
  transfer.left = at_least_one(std::min(kMaxTransfer, random_.pareto(kLeastTransfer, kTransferShape)));
  transfer.burst_left = transfer.window = kFirstWindow;
  transfer.round_trip = random_.between(5 * kMillisecond, 50 * kMillisecond);
}

void Mix::step(Sender& sender) {
  if (sender.pattern != Pattern::kReference) return step_endless(sender);
  const bool call = sender.offer.application == Application::kRtp;
  sender.offer.time += call ? kRtpGap : kSegmentGap;
  if (--sender.burst_left > 0) return;
  if (call) {
    sender.offer.time += static_cast<Nanos>(random_.exponential(kMeanSilence));
    sender.burst_left = at_least_one(random_.exponential(kTalkPackets));
  } else {
    sender.offer.time += sender.round_trip;
    sender.burst_left = sender.window = std::min(kMaxWindow, 2 * sender.window);
  }
}

Offer Mix::next() {
  const uint32_t index = due_.top().second;
  due_.pop();
  Sender& sender = senders_[index];
  Offer offer = sender.offer;
  offer.last = --sender.left == 0;
  const bool first = !std::exchange(sender.begun, true);
  if (offer.last) {
    free_senders_.push_back(index);
  } else {
    step(sender);
    due_.emplace(sender.offer.time, index);
  }
  if (first) open_next(offer.application, offer.time);
  return offer;
}

}  // namespace cw::lab
