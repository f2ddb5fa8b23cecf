// How a Recovery deals with instances that join, leave and fall silent.
#include "base/stages.h"
#include "verify/recover/recovery.h"

namespace cw::recover {
namespace {

// Stands for any instance that has joined and left since the logs were last read.
constexpr uint8_t kUnknownInstance = kInstanceNumbers;

}  // namespace

void Recovery::add_sources(const pb::Chain& chain) {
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
    sources_.emplace_back(upper.id, position).saved = options_.saved.find(upper.id);
  }
  for (size_t upper = 0; upper < all.size(); ++upper) {
    for (size_t lower = 0; lower < all.size(); ++lower) {
      if (!feeds(all[upper], all[lower])) continue;
      sources_[upper].below.push_back(&sources_[lower]);
      sources_[lower].above.push_back(&sources_[upper]);
    }
  }
}

void Recovery::write_off(size_t index, Nanos through) {
  Source& source = sources_[index];
  PointLog& log = source.log;
  if (log.lives().empty())
    start(index, {.log = kUnknownLog, .settings_version = UINT32_MAX, .since = through}, 0, 0);
  gaps_.add_blind(source.id, {log.cursor_time(), through});
  log.progress(through + log.error(), log.error());
  source.written_off = log.through();
}

// A tap that has left is no longer read, so all that it got until this verifier heard is a gap.
void Recovery::note_leavers(const Start& start) {
  const Place& saved = options_.saved;
  leavers_.clear();
  const auto left_unread = [&](decide::Source source) {
    if (find(source) != nullptr || options_.began <= start.time) return;
    leavers_[source] = options_.began;
    gaps_.add_blind(source, {kLongAgo, options_.began}, Reason::kSettingsChanged);
    if (start.resumes && options_.began > start.time + decide::kStallLimit)
      lost_logs_.push_back({source, start.time, options_.began});
  };
  for (const auto& [source, left] : saved.leaving) {
    if (start.resumes && find(source) == nullptr) leavers_[source] = start.time + left;
  }
  for (size_t index = 0; index < saved.points.size(); ++index) left_unread(saved.source(index));
  // A new core may be given logs from before any change.
  const bool knows_all =
      start.resumes ? instances_version_ - saved.instances_version <= 1 : instances_version_ == 0;
  for (uint8_t point = 0; !knows_all && point <= sources_.back().id.point; ++point)
    left_unread({point, kUnknownInstance});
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
