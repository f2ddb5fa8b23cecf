#include "verify/coarse_verifier.h"

#include <bit>

namespace cw::verify {
namespace {

constexpr Nanos kCountEvery = 100 * kMillisecond;
constexpr Nanos kSidesSkew = 2 * kMillisecond;  // A witness may date an entry so much after its exit.

// A tap's stall of up to this is added to every packet's limit. A longer one is a gap.
constexpr Nanos kShortStall = 250 * kMillisecond;

// A drop is proven so long after its limit, if its lane has had no other. Reports stay behind by as much.
constexpr Nanos kTimeToProve = 1200 * kMillisecond;

// A saved core has had some packets from after its present, so no report ends sooner after it.
constexpr Nanos kCoreAhead = kSecond;

// A core that follows a count excuses the drops of what entered so soon after its last report.
constexpr Nanos kSeamWidth = 2 * kClockError;
constexpr Nanos kLongestWaitForSeam = 4 * kSecond;

// The next count reads from so long before the last report, to have its upper bounds by then.
constexpr Nanos kRunUp = 500 * kMillisecond;

// A function's counts must agree only if it may do nothing, and its settings have not lately changed.
bool keeps_counts(const recover::Span& span, const decide::Hop& hop, size_t index) {
  if (hop.kind != decide::Hop::kFunction) return !Layout::is_function(index);
  const pb::Function& function = span.chain().functions(legs_of(span.chain())[index / 2].function);
  return span.changes().size() == 1 && hop.legs.empty() && !hop.rules.may_drop && !hop.rules.may_send &&
         permissions_of(function) == 0;
}

}  // namespace

bool CoarseVerifier::can_follow(const recover::Span& span, const Checkpoint& saved) {
  return saved.fits(span) && !saved.place.cursors_only;
}

CoarseVerifier::CoarseVerifier(const recover::Span& span, const Checkpoint& saved)
    : saved_(saved),
      gaps_(span.chain()),
      shape_(recover::shape_of(span.chain())),
      layout_(span.chain()),
      steering_(tap::Steering::of(span.chain())),
      settings_version_(span.chain().version()),
      hold_(kStallLimit + span.chain().max_delay_us() * kMicrosecond + kShortStall),
      follows_count_(!saved.counted.empty()) {
  const Marks marks = steering_ ? steering_->marks_in(~Envelope{0}) : 0;
  for (const decide::Hop& hop : shape_) {
    const size_t index = hops_.size();
    hops_.push_back({.is_counted = keeps_counts(span, hop, index)});
    // Only the lanes with some of the chain's marks are ever used.
    hops_.back().lanes.resize((marks + 1U) << tap::Lane::kBits);
  }
  for (const Layout::Source& listed : layout_.sources()) {
    Source& source = sources_.emplace_back(Source{.id = listed.id, .wanted = {marks}});
    for_each_hop(source, kAfter, [&](Hop& hop) { source.wanted.finds_repeats |= hop.is_counted; });
    for_each_hop(source, kBoth, [&](Hop& hop) {
      hop.ends.push_back(sources_.size() - 1);
      hop.is_counted &= !span.lacks_instances(source.id.point);
    });
  }
}

// Visits the hop that leads to a source, or those that it may send into.
void CoarseVerifier::for_each_hop(const Source& source, Sides sides, const auto& visit) {
  if ((sides & kBefore) != 0 && source.id.point > 0) visit(hops_[source.id.point - 1]);
  uint32_t after = 0;
  for (int marks = 0; (sides & kAfter) != 0 && marks <= source.wanted.marks; ++marks)
    after |= (marks & ~source.wanted.marks) == 0 ? hops_after(source, marks) : 0;
  for (; after != 0; after &= after - 1) visit(hops_[std::countr_zero(after)]);
}

// Until then, a log that loses runs just begins later.
bool CoarseVerifier::has_begun(const Source& source) const {
  return source.since < kForever && (source.has_packets || now_ > kLongAgo);
}

// A bit for each hop.
uint32_t CoarseVerifier::hops_after(const Source& source, Marks marks) const {
  const size_t point = source.id.point;
  if (point == layout_.exit()) return 0;
  if (!steering_ || point % 2 == 1) return 1U << point;
  return recover::route_of(*steering_, point, Envelope{marks} << tap::Steering::kMarksAt) << point;
}

void CoarseVerifier::add_gap(const Source& source, Sides sides, Time time) {
  for_each_hop(source, sides, [&](Hop& hop) {
    Time* last = hop.gaps.empty() ? nullptr : &hop.gaps.back();
    if (last == nullptr || time.from < last->from || time.from > last->to + hold_)
      return hop.gaps.push_back(time);
    last->to = std::max(last->to, time.to);
  });
}

void CoarseVerifier::start(size_t index, const tap::LogStart& start, Nanos offset, Nanos error) {
  Source& source = sources_[index];
  const Nanos since = start.since > kLongAgo ? start.since + offset + error : kLongAgo;
  if (const auto present = saved_.present_in(source.id, start.log); present && source.positions.empty())
    told_until_ = std::max(told_until_, *present + offset + error);
  source.is_counted = start.settings_version == settings_version_;
  if (has_begun(source)) {
    add_gap(source, kBoth, {source.last, source.is_counted ? since : kForever});
  } else {
    source.since = source.is_counted ? since : kForever;
  }
  const Nanos time = source.positions.empty() ? kLongAgo : since;
  source.positions.push_back({time, {source.id, start.log, start.run}, offset});
}

void CoarseVerifier::add(size_t index, const tap::Tally& tally, Nanos offset, Nanos error) {
  Source& source = sources_[index];
  const Time time{tally.first + offset - error - kSidesSkew, tally.last + offset + error};
  Counted next = source.positions.back().cursor;
  next.run += tally.runs;
  source.positions.push_back({time.from, next, offset});
  if (!source.is_counted) return;
  if (tally.quality == tap::Tally::Quality::kEvicted && !has_begun(source)) {
    source.since = std::max(source.since, time.to);
    return;
  }
  source.has_packets = true;
  source.last = time.from;
  if (tally.quality != tap::Tally::Quality::kWhole) add_gap(source, kBoth, time);

  int64_t& packets = source.packets_by_second[time.to / kSecond];
  for (const tap::Lane& lane : tally.lanes) {
    if ((lane.marks() & ~source.wanted.marks) != 0) continue;
    packets += lane.total.count;
    const decide::Balance::Stretch stretch{
        time.from,          time.to,
        lane.total.count,   lane.total.sum,
        lane.marker,        lane.to_marker.count,
        lane.to_marker.sum, lane.repeats ? kForever : tally.compared_since + offset + error};
    for_each_hop(source, kBefore, [&](Hop& hop) {
      if (hop.is_counted) hop.lanes[lane.number].leave(index, stretch);
    });
    for (uint32_t after = hops_after(source, lane.marks()); after != 0; after &= after - 1) {
      if (Hop& hop = hops_[std::countr_zero(after)]; hop.is_counted)
        hop.lanes[lane.number].enter(index, stretch);
    }
  }
  busiest_second_ = std::max(busiest_second_, packets);
}

// What a tap missed looks like a drop on the hop above, and an injection on the one below.
void CoarseVerifier::add(size_t index, const tap::Lapse& lapse, Nanos offset, Nanos error) {
  using enum tap::Lapse::Kind;
  Source& source = sources_[index];
  if (!gaps_.concerns(source.id, lapse)) return;
  const Time time{lapse.from + offset - error - kSidesSkew, lapse.to + offset + error};
  const auto excuse_drops = [&](Sides sides, Allowances::Sort sort = Allowances::kUntold) {
    for_each_hop(source, sides, [&](Hop& hop) { hop.drops.add(time.to + kSidesSkew, lapse.packets, sort); });
  };
  switch (lapse.kind) {
    case kOverloaded:
    case kElsewhere:
    case kMisaddressed:
      return;
    case kCongested:
      return excuse_drops(kAfter, Allowances::kCongestion);
    case kStall:
      source.stall = time.from > source.stall.to
                         ? time
                         : Time{std::min(source.stall.from, time.from), std::max(source.stall.to, time.to)};
      if (source.stall.to - source.stall.from > kShortStall) add_gap(source, kBoth, source.stall);
      return;
    case kOverflow:
    case kUnchecked:
      return excuse_drops(kBefore);
    case kSendFailed:
      return excuse_drops(kAfter);
    case kUnlogged:
    case kDoubt:
      for_each_hop(source, kAfter, [&](Hop& hop) { hop.injections.add(time.to + hold_, lapse.packets); });
      return excuse_drops(kBefore);
    case kUnwatched:
    case kRemoved:
      return add_gap(source, kBoth, time);
  }
}

// If no log goes on from the checkpoint, none has a drop that was told.
void CoarseVerifier::follow_saved() {
  if (told_until_ > kLongAgo) told_drops_ = saved_.told_drops.shifted(told_until_);
  // The saved core goes on after the count, and tells what it had proven.
  if (told_until_ > kLongAgo && !follows_count_) {
    if (const Result<decide::Core> core = decide::Core::load(shape_, told_until_, saved_.core)) {
      for (const auto& [hop, entry] : core->untold_losses()) told_drops_.add(hop, entry.hi, 1);
    }
  }
  saved_ = {};
  for (const auto& [key, packets] : told_drops_.packets) {
    if (key.second < hops_.size()) hops_[key.second].drops.add(key.first, packets);
  }
}

void CoarseVerifier::advance(Nanos through, Nanos doubt_until, Nanos most) {
  if (std::ranges::any_of(sources_, [](const Source& each) { return each.positions.empty(); })) return;
  if (now_ == kLongAgo) {
    follow_saved();
    now_ = std::min(through, told_until_ > kLongAgo ? told_until_ : through) - 2 * hold_;
  }
  for (; now_ + kCountEvery <= through && most > 0; most -= kCountEvery) {
    now_ += kCountEvery;
    for (size_t index = 0; index < hops_.size(); ++index) count(index, doubt_until);
  }
}

void CoarseVerifier::count(size_t index, Nanos doubt_until) {
  Hop& hop = hops_[index];
  // What a tap missed may be inside the hop for its whole limit.
  std::erase_if(hop.gaps, [&](const Time& gap) { return gap.to < now_ - hold_ - 2 * kCountEvery; });
  if (!hop.is_counted) return;
  decide::Balance::Rules rules{hold_, doubt_until, told_until_, told_drops_.since};
  for (const size_t end : hop.ends) rules.logged_since = std::max(rules.logged_since, sources_[end].since);
  const bool is_blind = now_ < rules.logged_since ||
                        std::ranges::any_of(hop.gaps, [&](const Time& gap) { return gap.from <= now_; });
  std::vector<decide::Balance::Deeds> deeds;
  for (size_t lane = 0; lane < hop.lanes.size(); ++lane) {
    const auto marks = static_cast<Marks>(lane >> tap::Lane::kBits);
    if ((marks & ~sources_.front().wanted.marks) != 0) continue;
    is_blind ? hop.lanes[lane].pass(now_, rules) : hop.lanes[lane].advance(now_, rules, deeds);
    for (decide::Balance::Deeds& each : std::exchange(deeds, {})) {
      const bool is_drop = each.kind == Kind::kDrop;
      const auto [untold, congested] = (is_drop ? hop.drops : hop.injections).take(each.from, each.packets);
      each.packets -= untold;
      if (each.packets == 0) continue;
      if (is_drop) {
        unpaired_drops_ = (now_ > dropped_at_ + 2 * hold_ ? 0 : unpaired_drops_) + each.packets;
        dropped_at_ = now_;
      }
      found_.push_back({index, marks, each, congested});
    }
  }
}

// A count cannot tell a drop from one half of a change or a detour, nor an injection from a late packet.
Finding CoarseVerifier::finding_of(const Found& found) const {
  const bool back = (found.marks & kBackMark) != 0;
  const bool is_drop = found.deeds.kind == Kind::kDrop;
  Finding finding{.kind = found.deeds.kind, .where = layout_.hop_name(found.hop, back, found.marks)};
  finding.others.push_back({Kind::kModify, finding.where});
  if (!is_drop) finding.others.push_back({Kind::kDrop, finding.where});
  if (!Layout::is_function(found.hop) && (is_drop ? found.hop + 2 < hops_.size() : found.hop >= 2)) {
    const size_t first = is_drop ? found.hop : found.hop - 2;
    finding.others.push_back(
        {Kind::kReroute, layout_.where(Kind::kReroute, first, first + 2, back, found.marks)});
  }
  // Nor does it say how its packets were addressed.
  if (!Layout::is_function(found.hop) && layout_.has_receivers())
    finding.others.push_back({Kind::kModify, finding.where.substr(0, finding.where.find('>'))});
  return finding;
}

void CoarseVerifier::tell(const Found& found, Stray& stray) {
  const decide::Balance::Deeds& deeds = found.deeds;
  int64_t packets = std::min<int64_t>(deeds.packets, INT32_MAX);
  const auto take = [&](int64_t most) {
    const int64_t taken = std::min(packets, most);
    packets -= taken;
    return taken;
  };
  const auto add = [&](int64_t count, bool are_sequels, bool congestion) {
    Finding finding = finding_of(found);
    (are_sequels ? finding.sequels : finding.packets) = count;
    finding.congestion = congestion;
    if (count > 0) stray.notes.add(std::move(finding));
  };
  if (deeds.kind == Kind::kDrop) {
    told_drops_.add(found.hop, deeds.until, packets);
    add(take(found.congested), false, true);
  } else {
    stray.notes.extras += packets;
    const int64_t paired = now_ <= dropped_at_ + 2 * hold_ ? take(unpaired_drops_) : 0;
    unpaired_drops_ -= paired;
    add(paired, true, false);
  }
  add(packets, false, false);
  stray.first = std::min(stray.first, deeds.from);
  stray.last = std::max(stray.last, deeds.until + (deeds.kind == Kind::kDrop ? hold_ : 0));
}

// A core goes on from a report, and tells the later drops. So no drop should be left that may lie on either
// side of it, whether it is proven or yet to be. One that an earlier report has cut through holds up no
// other.
std::optional<Nanos> CoarseVerifier::next_moment() const {
  const Nanos last = std::max(reported_through_, told_until_);
  const Nanos earliest =
      std::max({last + 1, told_until_ + (follows_count_ ? 0 : kCoreAhead), told_drops_.last()});
  const Nanos latest = now_ - hold_ - kTimeToProve;
  if (now_ == kLongAgo || latest < earliest) return std::nullopt;
  Nanos moment = latest;
  const auto keep_before = [&](Nanos from) {
    if (from >= last) moment = std::min(moment, from - kSeamWidth);
  };
  for (const Hop& hop : hops_) {
    for (const decide::Balance& lane : hop.lanes) keep_before(lane.drops_untold_since());
  }
  std::vector<Found> drops = found_;
  std::ranges::sort(drops, std::greater(), [](const Found& each) { return each.deeds.until; });
  for (const Found& each : drops) {
    if (each.deeds.kind == Kind::kDrop && each.deeds.until > moment) keep_before(each.deeds.from);
  }
  if (moment >= earliest) return moment;
  return latest >= earliest + kLongestWaitForSeam ? std::optional(latest) : std::nullopt;
}

std::optional<CoarseVerifier::Report> CoarseVerifier::take_report() {
  const Nanos moment = next_moment().value_or(kLongAgo);
  if (moment == kLongAgo) return std::nullopt;
  reported_through_ = moment;
  Report report;
  std::erase_if(found_, [&](const Found& found) {
    if (found.deeds.until > moment) return false;
    tell(found, report.stray);
    return true;
  });
  told_drops_.forget_out_of_reach(moment);
  report.told_drops = told_drops_.saved_at(moment);
  for (Source& source : sources_) {
    std::deque<Position>& positions = source.positions;
    while (positions.size() > 1 && positions[1].time <= moment - kRunUp) positions.pop_front();
    report.counted.push_back(positions.front().cursor);
    report.counted.back().time = moment - positions.front().offset;
    std::erase_if(source.packets_by_second,
                  [&](const auto& second) { return second.first < moment / kSecond - 1; });
  }
  return report;
}

bool CoarseVerifier::has_eased() const {
  return std::ranges::all_of(sources_, [&](const Source& source) {
    return std::ranges::all_of(source.packets_by_second,
                               [&](const auto& second) { return 2 * second.second <= busiest_second_; });
  });
}

}  // namespace cw::verify
