#include "verify/recover/given.h"

namespace cw::recover {
namespace {

using Asked = PointLog::Asked;

// Runs of a flood are shorter than their clock's error, so a time may lie in many.
constexpr size_t kMostAskedForAName = 8;

}  // namespace

void Given::pop() {
  wanted_.erase(wanted_.begin(), wanted_.upper_bound({runs_.front().id, UINT32_MAX}));
  runs_.pop();
}

void Given::forget_before(Nanos time) {
  while (!runs_.empty() && runs_.front().bounds.hi < time) pop();
}

void Given::forget_before(RunId id) {
  while (!runs_.empty() && runs_.front().id < id) pop();
}

void Given::forget_names_before(Nanos time) {
  if (remembered_at_ >= time) return;
  connections_ = packet::RecentTable<Connection>(decide::kStallLimit);
  remembered_at_ = kForever;
}

const Given::Run* Given::first_not_in(decide::Place taken, Nanos now) const {
  const Run* run = std::ranges::find_if(runs_, [&](const Run& each) {
    return each.end > taken || (each.place == taken && each.end == taken && each.bounds.lo > now);
  });
  return run == runs_.end() ? nullptr : run;
}

const Given::Run* Given::reaching(Nanos time) const {
  const Run* run = std::ranges::lower_bound(runs_, time, {}, [](const Run& each) { return each.bounds.hi; });
  return run == runs_.end() ? nullptr : run;
}

const Given::Run* Given::from(RunId id) const {
  const Run* run = std::ranges::lower_bound(runs_, id, {}, &Run::id);
  return run == runs_.end() ? nullptr : run;
}

void Given::remember(const tap::Detail& packet, Nanos time) {
  remembered_at_ = remembered_at_ == kForever ? time : std::max(remembered_at_, time);
  connections_.put(packet.sighting.tag, packet.connection, time);
  if (packet.former) connections_.put(packet.former->tag, packet.connection, time);
}

const Given::Run* Given::holding(decide::Place place) const {
  const Run* run = std::ranges::upper_bound(runs_, place, {}, &Run::end);
  return run != runs_.end() && run->place <= place ? run : nullptr;
}

std::optional<std::optional<Connection>> Given::name(Tag tag, Bounds time, PointLog& log) {
  if (const Connection* known = connections_.find(tag)) return *known;
  const auto found = name_in_runs(tag, time.hi, time.lo, log);
  // An earlier owner, who knew the tap's clock less well, may have given it wider bounds than its run has
  // now.
  return found && !*found ? name_in_runs(tag, time.lo, time.hi, log) : found;
}

std::optional<std::optional<Connection>> Given::name_in_runs(Tag tag, Nanos reached, Nanos begun_by,
                                                             PointLog& log) {
  const Run* first = reaching(reached);
  bool waits = false;
  for (size_t index = first == nullptr ? runs_.size() : first - runs_.begin(), asked = 0;
       index < runs_.size() && runs_[index].bounds.lo <= begun_by && asked < kMostAskedForAName; ++index) {
    Run& run = runs_[index];
    if (run.end == run.place) continue;
    ++asked;
    if (const std::optional<Connection>& found = wanted_[{run.id, tag}]) return found;
    if (run.for_names == Asked::kNot) log.ask_details(run.id);
    run.for_names = std::max(run.for_names, Asked::kWaiting);
    waits |= run.for_names == Asked::kWaiting;
  }
  if (waits) return std::nullopt;
  return std::optional<Connection>();
}

Nanos Given::survey(Nanos from, PointLog& log) {
  Nanos awaited = kForever;
  const Run* first = reaching(from);
  for (size_t index = first == nullptr ? runs_.size() : first - runs_.begin(); index < runs_.size();
       ++index) {
    Run& run = runs_[index];
    if (run.for_services == Asked::kNot && run.end > run.place) {
      run.for_services =
          services_.admits(run.bounds.lo, run.end - run.place) ? Asked::kWaiting : Asked::kGone;
      if (run.for_services == Asked::kWaiting && run.for_names != Asked::kWaiting) log.ask_details(run.id);
    }
    if (run.for_services == Asked::kWaiting) awaited = std::min(awaited, run.bounds.lo);
  }
  return awaited;
}

void Given::answer(const tap::Evidence& evidence, const PointLog& log) {
  for (uint32_t life = 0; life < log.lives().size(); ++life) {
    const RunId id{life, evidence.question.run};
    Run* run = std::ranges::lower_bound(runs_, id, {}, &Run::id);
    if (log.log_of(id) != evidence.question.log || run == runs_.end() || run->id != id) continue;
    if (run->for_services == Asked::kWaiting) {
      run->for_services = Asked::kAnswered;
      for (const tap::Detail& packet : evidence.details)
        services_.add_pass(tap::Access::of(packet.connection), packet.sighting.time + run->offset);
      if (run->for_names == Asked::kNot) continue;
    }
    run->for_names = Asked::kAnswered;
    for (const tap::Detail& packet : evidence.details) {
      remember(packet, run->bounds.hi);
      for (const Tag tag : {packet.sighting.tag, packet.former ? packet.former->tag : packet.sighting.tag}) {
        if (const auto wanted = wanted_.find({id, tag}); wanted != wanted_.end())
          wanted->second = packet.connection;
      }
    }
  }
}

}  // namespace cw::recover
