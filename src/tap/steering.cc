#include "tap/steering.h"

#include <bit>
#include <cassert>

#include "base/stages.h"

namespace cw::tap {

std::unique_ptr<const Steering> Steering::of(const pb::Chain& settings) {
  const auto is_plain = [](const pb::Function& each) {
    return !each.routed() && !each.mirror() && each.select().empty();
  };
  if (settings.select().empty() && !settings.exit_routed() &&
      std::ranges::all_of(settings.functions(), is_plain))
    return nullptr;
  return std::make_unique<Steering>(settings);
}

Steering::Steering(const pb::Chain& settings) : watched_(settings.select()), stages_(1) {
  for (const pb::Function& function : settings.functions()) {
    stages_.push_back({function.routed(), function.mirror()});
    if (function.select().empty()) continue;
    stages_.back().mark = std::bit_floor(kHeaderMask) >> marks_.size();
    marks_.emplace_back(stages_.back().mark, Selection(function.select()));
  }
  stages_.push_back({settings.exit_routed()});
  assert(marks_.size() <= kMostSelective);
}

Envelope Steering::marked(Envelope envelope, const Connection& packet) const {
  for (const auto& [mark, selection] : marks_)
    envelope = selection.has(packet) ? envelope | mark : envelope & ~mark;
  return envelope;
}

int Steering::next_stage(int stage, Envelope packet) const {
  for (++stage; stages_[stage].mirror || !gets(stage, packet);) ++stage;
  return stage;
}

bool Steering::is_routed(int stage, bool leaves, Envelope packet) const {
  return stages_[leaves || stages_[stage].mirror ? next_stage(stage, packet) : stage].routed;
}

}  // namespace cw::tap
