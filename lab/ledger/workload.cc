#include "lab/ledger/workload.h"

namespace cw::lab {
namespace {

constexpr Nanos kFirstRound = 1'800'000'000 * kSecond;
constexpr Nanos kRound = 500 * kMillisecond;
constexpr uint64_t kMeanCallRounds = 360;
constexpr uint64_t kBlocksPerDrop = 4'000;
constexpr size_t kMarkBytes = 32;
constexpr uint8_t kUdp = 17;

}  // namespace

VerdictMaker::VerdictMaker(uint64_t seed, ChainId chain, size_t calls)
    : chain_(chain),
      log_(scramble(seed, chain) | 1),
      calls_(calls),
      random_(log_),
      flows_(kFirstOwnFlow),
      live_{kPoolFlow} {}

std::vector<Verdict> VerdictMaker::next_round() {
  std::erase_if(live_,
                [&](uint64_t flow) { return flow != kPoolFlow && random_.below(kMeanCallRounds) == 0; });
  while (live_.size() < calls_ + 1) {
    live_.push_back(flows_.size());
    flows_.push_back({round_});
  }
  std::vector<Verdict> round;
  round.reserve(live_.size());
  for (const uint64_t flow : live_) round.push_back(make(flow, flows_[flow].blocks++));
  ++round_;
  made_ += round.size();
  return round;
}

Connection VerdictMaker::connection(uint64_t flow) const {
  const uint64_t bits = scramble(log_, flow);
  const auto byte = [](uint64_t value, int index) { return static_cast<uint8_t>(value >> (8 * index)); };
  return {.src = {10, byte(flow, 2), byte(flow, 1), byte(flow, 0)},
          .dest = {198, 51, 100, byte(bits, 0)},
          .src_port = static_cast<uint16_t>(bits >> 8),
          .dest_port = static_cast<uint16_t>(bits >> 24),
          .proto = kUdp,
          .family = 4};
}

// A call's packets are 20 ms apart, so its block begins and ends that far within the round.
Verdict VerdictMaker::make(uint64_t flow, uint64_t block) const {
  const uint64_t bits = scramble(log_ + flow, block);
  const Nanos round = kFirstRound + static_cast<Nanos>(flows_[flow].first_round + block) * kRound;
  Verdict verdict{.log = log_,
                  .flow = flow,
                  .block = block,
                  .packets = static_cast<uint32_t>(flow == kPoolFlow ? 1 + bits % 2'000 : 24 + bits % 3),
                  .first_time = round + static_cast<Nanos>((bits >> 12) % 20'000) * kMicrosecond,
                  .last_time = round + kRound - static_cast<Nanos>((bits >> 28) % 20'000) * kMicrosecond,
                  .settings_version = 1,
                  .policy_drops = (bits >> 44) % 4 == 0 ? 1U : 0U,
                  .outcome = Outcome::kClean};
  if (flow != kPoolFlow && block == 0) verdict.connection = connection(flow);
  if (scramble(bits) % kBlocksPerDrop == 0) {
    verdict.outcome = Outcome::kTampered;
    verdict.findings.push_back({Kind::kDrop, 1, "firewall>ids", connection(flow)});
  }
  return verdict;
}

Verdict VerdictMaker::expected(uint64_t flow, uint64_t block) const {
  Verdict verdict = make(flow, block);
  if (flow != kPoolFlow) verdict.connection = connection(flow);
  return verdict;
}

bool VerdictMaker::is_right(const Verdict& verdict) const {
  return verdict.flow < flows() && verdict.block < blocks(verdict.flow) &&
         verdict == expected(verdict.flow, verdict.block);
}

void VerdictWriter::start(uint32_t group, VerdictSink::Completeness completeness, Nanos pause,
                          std::function<bool()> stop) {
  pause_ = pause;
  stop_ = std::move(stop);
  sink_.claim(maker_.chain(), group, 1, std::move(completeness), [this](const Result<SavedChain>& saved) {
    if (!saved) return finish(saved.error());
    epoch_ = saved->epoch;
    after_(static_cast<Nanos>(unit_interval(maker_.log()) * static_cast<double>(pause_)),
           [this] { write(); });
  });
}

void VerdictWriter::write() {
  if (stop_()) return finish({});
  sink_.append({maker_.chain(), epoch_, saved_, maker_.next_round(), std::string(kMarkBytes, 'm')},
               [this](const Status& status) {
                 if (!status) return finish(status);
                 saved_ = maker_.made();
                 after_(pause_, [this] { write(); });
               });
}

void VerdictWriter::finish(Status status) {
  status_ = std::move(status);
  finished_ = true;
}

}  // namespace cw::lab
