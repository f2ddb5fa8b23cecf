// How a Recovery deals with instances that join, leave and fall silent.
#include "base/stages.h"
#include "verify/recover/recovery.h"

namespace cw::recover {
namespace {

// Stands for any instance that is no source, since its settings are no longer known or another has its
// number.
constexpr uint8_t kUnknownInstance = kInstanceNumbers;

}  // namespace

void Recovery::add_sources(const Span& span) {
  for (const Change& change : span.changes()) {
    if (change.chain->instances_version() > instances_version_ &&
        (later_lists_.empty() ||
         change.chain->instances_version() > later_lists_.back().chain->instances_version()))
      later_lists_.push_back(change);
  }
  const pb::Chain& chain = span.chain();
  const std::vector<Leg> legs = legs_of(chain);
  const decide::Chain shape = shape_of(chain);
  const std::vector<SourceTap> all = sources_of(chain);
  // A mirror's runs are guessed from the same packets as those of the point that it copies.
  const auto feeds = [&](const SourceTap& from, const SourceTap& to) {
    const decide::Source upper = from.id;
    const decide::Source lower = to.id;
    if (lower.point <= upper.point || !from.meets(to)) return false;
    const decide::Hop& hop = shape[lower.point - 1];
    if (hop.kind == decide::Hop::kFunction)
      return upper.point + 1 == lower.point && upper.instance == lower.instance;
    const bool is_mirror = upper.point > 0 && shape[upper.point - 1].kind == decide::Hop::kMirror;
    const int sender = is_mirror ? shape[upper.point - 1].from.back() : upper.point;
    return hop.kind == decide::Hop::kLink && std::ranges::count(hop.from, sender) > 0;
  };
  sources_.reserve(all.size());
  for (const SourceTap& upper : all) {
    Rebuilder::Position position{static_cast<uint16_t>(sources_.size()), upper.id.point};
    for (int count = 0; const SourceTap& lower : all) {
      if (!feeds(upper, lower)) continue;
      position.forks = ++count > 1;
      position.routed |= shape[lower.id.point - 1].rules.ttl_fall > 0;
    }
    if (upper.id.point == 0) sending_.emplace_back();
    Source& source = sources_.emplace_back(upper.id, position);
    source.saved = options_.saved.find(upper.id);
    source.stays = span.stays(upper.id);
    // It is a joiner even if the log of an earlier stay cannot be read, though it may then have had any
    // packet.
    if (source.stays.back().joined) gaps_.set_listed(upper.id, kLongAgo);
    if (upper.id.point > 0 && upper.id.point <= 2 * legs.size())
      source.function = legs[step_of(upper.id.point) - 1].function;
    if (span.lacks_instances(upper.id.point)) unread_points_.insert(upper.id.point);
  }
  for (size_t upper = 0; upper < all.size(); ++upper) {
    for (size_t lower = 0; lower < all.size(); ++lower) {
      if (!feeds(all[upper], all[lower])) continue;
      sources_[upper].below.push_back(&sources_[lower]);
      sources_[lower].above.push_back(&sources_[upper]);
    }
  }
}

// An instance is blind from when it was listed until its log began. Returns whether it has joined again, and
// all that it logged before has been read.
bool Recovery::note_stay(Source& source, const tap::LogStart& start, Nanos since, Nanos error) {
  const auto later =
      std::ranges::upper_bound(source.stays, start.instances_version, {}, &Span::Stay::first_list);
  const int stay = start.log == kUnknownLog ? 0 : static_cast<int>(later - source.stays.begin()) - 1;
  const int last = std::exchange(source.stay, stay);
  const std::vector<PointLog::Life>& lives = source.log.lives();
  if (stay != last + 1 || !source.stays[stay].joined || start.run > 0 ||
      (!lives.empty() && !start.follows_end))
    return false;
  const Change& joined = *source.stays[stay].joined;
  const Nanos tap_heard = start.log == kUnknownLog ? kForever : since;
  const Nanos listed = joined.not_before(tap_heard);
  gaps_.set_listed(source.id, listed);
  gaps_.add_first_start(source.id, since + error);
  // A tagger whose log began late may have lost an earlier one, which nobody has read.
  if (source.id.point == 0 && !joined.is_dated_by(tap_heard) && tap::follows_another(start.log))
    gaps_.add_blind(source.id, {listed, since + error});
  // A later gap may be of any of its stays.
  if (lives.empty() && !unread_points_.contains(source.id.point)) source.first_listed = listed;
  gaps_.set_listed(source.id, source.first_listed);
  if (!joined.is_dated_by(tap_heard)) return false;
  source.first_lives.insert(lives.size());
  return !lives.empty();
}

void Recovery::leave(size_t index) {
  Source& source = sources_[index];
  if (!source.left_at) {
    source.left_at = source.log.through();
    source.left_silent = source.is_silent();
  }
  source.log.progress(kForever, source.log.error());
}

bool Recovery::is_forgotten(const Source& source) const {
  const std::optional<Change>& left = source.stays.back().left;
  return left && left->chain->instances_version() <= instances_version_;
}

void Recovery::pass_lists(const decide::Core& core, const std::function<bool(size_t tagger)>& has_told_all) {
  for (; !later_lists_.empty(); later_lists_.pop_front()) {
    const uint32_t list = later_lists_.front().chain->instances_version();
    const auto is_needed = [&](const Source& source) {
      const std::optional<Change>& left = source.stays.back().left;
      return left && left->chain->instances_version() == list &&
             (!source.left_at || (source.id.point == 0 && !has_told_all(index_of(source))));
    };
    if (core.now() <= later_lists_.front().heard + kChangeReach || std::ranges::any_of(sources_, is_needed))
      return;
    instances_version_ = list;
  }
}

void Recovery::write_off(size_t index, Nanos through) {
  Source& source = sources_[index];
  if (source.left_at) {
    source.written_off = kForever;  // It will answer no question.
    return;
  }
  PointLog& log = source.log;
  if (log.lives().empty())
    start(index, {.log = kUnknownLog, .settings_version = UINT32_MAX, .since = through}, 0, 0);
  gaps_.add_blind(source.id, {log.cursor_time(), through});
  log.progress(through + log.error(), log.error());
  source.written_off = log.through();
}

// If an instance that has left cannot be read, all that it got while it may have been listed is a gap.
void Recovery::note_unread(const Start& start) {
  const Place& saved = options_.saved;
  leavers_.clear();
  const Nanos unlisted_by = later_lists_.empty() ? kForever : later_lists_.back().in_effect_by();
  const Nanos until = std::min(options_.began, std::max(unlisted_by, start.time + 1));
  const auto left_unread = [&](decide::Source source) {
    if (find(source) != nullptr || options_.began <= start.time) return;
    leavers_[source] = until;
    gaps_.add_blind(source, {kLongAgo, until}, Reason::kSettingsChanged);
    if (start.resumes && until > start.time + decide::kStallLimit)
      lost_logs_.push_back({source, start.time, until});
  };
  for (const auto& [source, left] : saved.leaving) {
    if (start.resumes && find(source) == nullptr) leavers_[source] = start.time + left;
  }
  for (size_t index = 0; index < saved.points.size(); ++index) left_unread(saved.source(index));
  const bool knows_all =
      saved.points.empty() ? knows_first_list_ : instances_version_ - saved.instances_version <= 1;
  for (uint8_t point = 0; point <= sources_.back().id.point; ++point) {
    if (!knows_all || unread_points_.contains(point)) left_unread({point, kUnknownInstance});
  }
}

void Recovery::seat_sources(decide::Core& core) {
  for (const Source& source : sources_) {
    core.join(source.id, core.now() + 1);
    const decide::Source first{source.id.point};
    if (find(first) == nullptr) core.leave(first, core.now());
  }
  for (const auto& [source, until] : leavers_) {
    core.join(source, core.now() + 1);
    core.leave(source, until);
  }
}

}  // namespace cw::recover
