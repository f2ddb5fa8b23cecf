#include "lab/check/block_order.h"

#include <utility>

namespace cw::lab {

constexpr Nanos kFlowMemory = 60 * kSecond;

// A tagger ends a connection's flow with the first round after 15 s of silence.
constexpr Nanos kLongestSilence = 17 * kSecond;

BlockOrder::Flow& BlockOrder::find(const Verdict& verdict) {
  const std::pair name(verdict.log, verdict.flow);
  if (verdict.flow < kFirstOwnFlow) return shared_[name];
  if (verdict.last_time > recent_since_ + kFlowMemory) {
    older_ = std::exchange(recent_, {});
    recent_since_ = verdict.last_time;
  }
  const auto [entry, fresh] = recent_.try_emplace(name);
  if (const auto old = fresh ? older_.find(name) : older_.end(); old != older_.end())
    entry->second = old->second;
  return entry->second;
}

Result<uint64_t> BlockOrder::add(const Verdict& verdict, const ConnectionIds& ids) {
  Flow& flow = find(verdict);
  const uint64_t expected = std::exchange(flow.next_block, verdict.block + 1);
  if (verdict.connection && !verdict.mixed) flow.connection = ids.of(*verdict.connection);
  const bool is_gap = verdict.open_ended && verdict.reason == Reason::kTapBlind;
  Gaps& gaps = gaps_[verdict.log];
  const bool lived_in_gap = verdict.flow == kPoolFlow || (verdict.flow >= kFirstOwnFlow &&
                                                          verdict.first_time <= gaps.until + kLongestSilence);
  const bool may_skip = std::exchange(flow.gaps, gaps.count) < gaps.count && lived_in_gap;
  if (is_gap) gaps = {gaps.count + 1, verdict.last_time};
  if (std::exchange(flow.ended, verdict.open_ended && !is_gap))
    return fail(Code::kInvalid, "its flow had been closed");
  if (may_skip ? verdict.block < expected : verdict.block != expected)
    return fail(Code::kInvalid, "block {} was due", expected);
  const bool may_be_mixed = verdict.block == 0 && ids.has_tags();
  if (verdict.flow >= kFirstOwnFlow && flow.connection == 0 && !verdict.open_ended && !may_be_mixed)
    return fail(Code::kInvalid, "its flow names no connection");
  return flow.connection;
}

}  // namespace cw::lab
