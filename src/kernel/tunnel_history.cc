#include "kernel/tunnel_history.h"

#include <ranges>

namespace cw::kernel {

TunnelHistory::Number TunnelHistory::number_of(const PointKey& key) {
  return {uint64_t{hook_key(key.interface, key.sent != 0)} << 16 | key.port, key.vni};
}

void TunnelHistory::set(const PointKey& key, std::optional<PointValue> value, Nanos now) {
  if (key.port == 0) return;
  auto& spans = spans_[number_of(key)];
  if (!spans.empty()) ends_.emplace_back(now, number_of(key));
  spans.push_back({now, value});
}

const PointValue* TunnelHistory::find(const PointKey& key, Nanos time) const {
  const auto found = spans_.find(number_of(key));
  if (found == spans_.end()) return nullptr;
  for (const Span& span : std::views::reverse(found->second)) {
    if (span.from <= time) return span.value ? &*span.value : nullptr;
  }
  return nullptr;
}

void TunnelHistory::forget_before(Nanos time) {
  for (; !ends_.empty() && ends_.front().first <= time; ends_.pop_front()) {
    auto& spans = spans_.at(ends_.front().second);
    spans.erase(spans.begin());
    if (spans.size() == 1 && !spans.front().value) spans_.erase(ends_.front().second);
  }
}

}  // namespace cw::kernel
