#pragma once

#include <deque>
#include <ranges>

#include "base/result.h"
#include "verifier.pb.h"
#include "verify/judge.h"

namespace cw::verify {

// The readings of a verifier's latest rounds, of all chains, for tenants who want to see one.
class Explanations {
 public:
  void limit(size_t bytes) { most_bytes_ = std::min(bytes, kMostBytes); }

  // `explanation.first_verdict` is a sequence number.
  void add(ChainId chain, Explanation explanation) {
    explanation.reading.carriers.shrink_to_fit();
    bytes_ += size_of(kept_.emplace_back(chain, std::move(explanation)));
    for (; bytes_ > most_bytes_; kept_.pop_front()) bytes_ -= size_of(kept_.front());
  }

  Result<pb::ExplainAnswer> find(const pb::ExplainRequest& request) const {
    for (const auto& [chain, explanation] : kept_ | std::views::reverse) {
      if (chain != request.chain() || request.sequence() - explanation.first_verdict >= explanation.verdicts)
        continue;
      pb::ExplainAnswer answer;
      answer.set_period_us(explanation.reading.period_us);
      answer.set_needed_bits(explanation.reading.needed_bits);
      for (const Reading::Carrier& carrier : explanation.reading.carriers) {
        answer.add_gap_us(carrier.gap_us);
        answer.add_error_us(carrier.error_us);
        answer.add_bits(static_cast<float>(carrier.centibits) / 100);
      }
      return answer;
    }
    return fail(
        Code::kNotFound,
        "the verifier keeps the timing of recent blocks only, and of none that another chain carried");
  }

 private:
  static constexpr size_t kMostBytes = 16 << 20;
  using Kept = std::pair<ChainId, Explanation>;

  static size_t size_of(const Kept& kept) {
    return sizeof(kept) + kept.second.reading.carriers.size() * sizeof(Reading::Carrier);
  }

  std::deque<Kept> kept_;
  size_t bytes_ = 0;
  size_t most_bytes_ = kMostBytes;
};

}  // namespace cw::verify
