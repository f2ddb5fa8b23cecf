#include "tap/steering.h"

#include <bit>
#include <ranges>

namespace cw::tap {

std::unique_ptr<const Steering> Steering::of(const pb::Chain& settings) {
  const auto is_plain = [](const pb::Function& each) {
    return !each.routed() && !each.mirror() && each.select().empty() &&
           std::ranges::all_of(each.allow(),
                               [](const std::string& text) { return bool(parse_permission(text)); });
  };
  if (settings.select().empty() && !settings.exit_routed() && !has_way_back(settings) &&
      std::ranges::all_of(settings.functions(), is_plain))
    return nullptr;
  return std::make_unique<Steering>(settings);
}

Steering::Steering(const pb::Chain& settings) : watched_(settings.select()), restrictions_(1), steps_(1) {
  for (const pb::Function& function : settings.functions()) restrictions_.emplace_back(function);
  restrictions_.emplace_back();
  for (const auto& selectors : marked_selectors(settings)) marked_.emplace_back(selectors);
  const bool has_back = has_way_back(settings);
  used_ = ((1 << marked_.size()) - 1) | (has_back ? kBackMark : 0);
  for (const Leg& leg : legs_of(settings))
    steps_.push_back({leg.function + 1, leg, settings.functions(leg.function).mirror()});
  steps_.push_back({.stage = exit_stage(settings)});
  static_assert(std::popcount(kHeaderMask & ((Envelope{1} << (kMarksAt - 1)) - 1)) >= 32);
  if (std::ranges::any_of(steps_, [](const Step& step) { return step.leg.selected != 0; }))
    answer_mark_ = Envelope{1} << (kMarksAt - 1);
  for (Step& step : steps_ | std::views::drop(1)) {
    for (Marks packet = 0; packet <= used_; ++packet) {
      const bool is_of_its_way =
          (packet & ~used_) == 0 && ((packet ^ step.leg.wanted) & step.leg.asked & kBackMark) == 0;
      for (int sender = 0; is_of_its_way && sender < exit_stage(settings); ++sender)
        step.routed[packet] |= Senders{is_routed_for(settings, step.stage, packet, sender)} << sender;
      step.is_ever_routed |= step.routed[packet] != 0;
    }
  }
}

Marks Steering::marks_of(const Connection& packet, Traits traits) const {
  Marks marks = traits.back ? kBackMark : 0;
  for (size_t bit = 0; bit < marked_.size(); ++bit) marks |= marked_[bit].has(packet, traits) ? 1 << bit : 0;
  return marks & used_;
}

// A frame that was copied under earlier settings may be of a direction that the function no longer has.
int Steering::step_at(int stage, Marks packet) const {
  auto step = std::ranges::find_if(steps_, [&](const Step& each) {
    return each.stage == stage && (packet & each.leg.asked) == each.leg.wanted;
  });
  if (step == steps_.end()) step = std::ranges::find(steps_, stage, &Step::stage);
  return static_cast<int>(step - steps_.begin());
}

bool Steering::gets(int step, Marks packet) const {
  const Leg& leg = steps_[step].leg;
  return (packet & leg.asked) == leg.wanted && (leg.selected & ~packet) == 0;
}

int Steering::next_step(int step, Marks packet) const {
  for (++step; steps_[step].mirror || !gets(step, packet);) ++step;
  return step;
}

int Steering::end_of_link(int stage, bool leaves, Marks packet) const {
  const int step = step_at(stage, packet);
  return leaves || steps_[step].mirror ? next_step(step, packet) : step;
}

// All links to a step are one hop. If only another packet's link is routed, the keyed bits must hold the TTL.
Envelope Steering::marked(Envelope envelope, int end_of_link, Marks packet, bool is_routed) const {
  if (!is_routed && steps_[end_of_link].is_ever_routed)
    envelope ^= (padded(envelope) & kTtlMask) << std::countr_zero(kHeaderMask);
  return (envelope & ~(Envelope{used_} << kMarksAt)) | Envelope{packet} << kMarksAt;
}

}  // namespace cw::tap
