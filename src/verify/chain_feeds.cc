#include "verify/chain_feeds.h"

#include "verify/recover/shape.h"

namespace cw::verify {
namespace {

constexpr Nanos kAllTapsSilent = 2 * kSecond;
constexpr Nanos kOneTapSilent = 10 * kSecond;
constexpr Nanos kMissed = 500 * kMillisecond;  // Two sweeps.
constexpr Nanos kLastEndWait = kSecond;        // Taps hear of new settings within so long of each other.

}  // namespace

void ChainFeeds::link(const pb::Chain& settings, const LinkTo& link_to, Nanos now) {
  std::vector<Point> points;
  const std::vector<recover::SourceTap> sources = recover::sources_of(settings);
  for (const recover::SourceTap& source : sources) {
    tap::LogKey key{settings.id()};
    if (source.id.point > 0 && source.id.point < sources.back().id.point)
      key = {settings.id(), static_cast<uint8_t>(recover::step_of(source.id.point) - 1),
             source.id.point % 2 == 1 ? tap::Side::kIn : tap::Side::kOut};
    points.push_back({link_to(*source.tap, source.id.point), key, source.id});
  }
  points_ = std::move(points);
  list_links();
  settings_version_ = settings.version();
  instances_version_ = settings.instances_version();
  linked_at_ = now;
}

void ChainFeeds::list_links() {
  links_.clear();
  for (const Point& point : heard()) {
    if (point.key.side == tap::Side::kIn) links_.push_back(point.link.get());
  }
}

TapLink& ChainFeeds::exit() const {
  for (size_t point = points_.size() - 1; is_exit(point); --point) {
    if (points_[point].missed_since == kForever) return link(point);
  }
  return *points_.back().link;
}

// It takes a sibling's later word, since this verifier may itself have been paused or cut off.
bool ChainFeeds::find_silent(Nanos now) {
  if (points_.size() == points_.back().source.point + 1U) return false;
  bool changed = false;
  for (Point& point : points_) {
    using enum TapLink::Feed::State;
    const bool has_log = point.feed.state == kLive || point.feed.state == kPaused || point.feed.successor;
    const bool gives = has_log && point.link->last_heard() > now - kMissed;
    const Nanos since = gives ? kForever : std::min(point.missed_since, now);
    changed |= std::exchange(point.missed_since, since) != since;
  }
  for (Point& point : points_) {
    const bool silent = std::ranges::any_of(points_, [&](const Point& sibling) {
      return sibling.source.point == point.source.point && sibling.missed_since == kForever &&
             sibling.link->last_heard() - kMissed >= point.missed_since;
    });
    changed |= std::exchange(point.silent, silent) != silent;
  }
  if (changed) list_links();
  return changed;
}

std::vector<Nanos> ChainFeeds::last_heard() const {
  std::vector<Nanos> times(points_.back().source.point + 1, kLongAgo);
  for (const Point& point : points_)
    times[point.source.point] = std::max(times[point.source.point], point.link->last_heard());
  return times;
}

void ChainFeeds::subscribe(TapLink::Reader& reader, const Checkpoint& checkpoint, bool from_the_present,
                           Nanos now) {
  ending_since_ = kForever;
  later_versions_.clear();
  for (size_t index = 0; index < points_.size(); ++index) {
    Point& point = points_[index];
    using enum tap::Role;
    const tap::Role role = point.source.point == 0 ? kTagger : is_exit(index) ? kExit : kWitness;
    point.feed = {&reader, index, settings_version_, {point.key}, role};
    point.feed.instances_version = instances_version_;
    if (const auto* cursor = fits(checkpoint) ? checkpoint.place.find(point.source) : nullptr)
      point.feed.next = {point.key, cursor->log, cursor->run};
    // A tap that has joined again may still have its log from before it left.
    if (!fits(checkpoint) || checkpoint.place.find(point.source) != nullptr)
      point.feed.next.settings_version = settings_version_;
    if (from_the_present) point.feed.next.run = tap::Subscribe::kNextRun;
    point.lapses_read = {};
    point.moved_at = now;
    point.link->subscribe(point.feed);
  }
}

void ChainFeeds::unsubscribe() {
  for (const Point& point : points_) point.link->unsubscribe(point.feed);
}

void ChainFeeds::add_settings(uint32_t version) {
  later_versions_.push_back(settings_version_ = version);
  for (Point& point : points_) point.feed.latest_version = version;
}

// A tap may have had settings that this verifier never heard of. Their log is passed over.
void ChainFeeds::go_on() {
  for (Point& point : points_) {
    if (!point.feed.successor) continue;
    const auto known = std::ranges::lower_bound(later_versions_, point.feed.successor->settings_version);
    if (known != later_versions_.end()) point.link->go_on(point.feed, *known);
  }
}

void ChainFeeds::set_reading(bool reading, bool exit_too) {
  for (Point& point : points_) {
    const bool reads = reading && (exit_too || point.source.point != points_.back().source.point);
    reads ? point.link->unpause(point.feed) : point.link->pause(point.feed);
  }
}

void ChainFeeds::hurry() {
  for (const Point& point : points_) point.link->hurry(point.feed);
}

void ChainFeeds::release(const Checkpoint& saved) {
  for (const Point& point : points_) {
    if (const auto* cursor = fits(saved) ? saved.place.find(point.source) : nullptr)
      point.link->release({point.key, cursor->log, cursor->run});
  }
}

Nanos ChainFeeds::error_since(size_t point, Nanos time, Nanos now) const {
  const Nanos drift = time > kLongAgo ? std::max<Nanos>(now - time, 0) / TapClock::kDriftDivisor : 0;
  return link(point).sleep_error(time) + drift;
}

Nanos ChainFeeds::through() const {
  Nanos least = kForever;
  for (const Point& point : heard()) least = std::min(least, point.link->through(point.feed));
  return least;
}

bool ChainFeeds::keep_up() const {
  return std::ranges::all_of(points_, [](const Point& point) { return point.link->keeps_up(point.feed); });
}

Nanos ChainFeeds::links_through() const {
  Nanos least = kForever;
  for (const TapLink* link : links_) least = std::min(least, link->through());
  return least;
}

Nanos ChainFeeds::clock_error() const {
  Nanos most = 0;
  for (const TapLink* link : links_) most = std::max(most, link->clock_error());
  return most;
}

Nanos ChainFeeds::doubt_until() const {
  Nanos last = doubt_until_;
  for (const TapLink* link : links_) last = std::max(last, link->doubt_until());
  return last;
}

boost::container::small_vector<PlacedClock, 5> ChainFeeds::clocks() const {
  boost::container::small_vector<PlacedClock, 5> clocks;
  for (const TapLink* link : links_) clocks.push_back(link->placed_clock());
  return clocks;
}

ClockNote ChainFeeds::last_owners_note() const {
  const tap::Placing* oldest = nullptr;
  for (const Point& point : points_) {
    const std::optional<tap::Placing>& placing = point.feed.placing;
    if (placing && placing->reader != point.link->timeline() &&
        (oldest == nullptr || placing->time < oldest->time))
      oldest = &*placing;
  }
  if (oldest == nullptr) return {};
  std::vector<PlacedClock> clocks;
  Nanos doubt = kLongAgo;
  for (const Point& point : points_) {
    const std::optional<tap::Placing>& placing = point.feed.placing;
    if (!placing || placing->reader != oldest->reader) continue;
    clocks.push_back({point.link->placed_clock().boot, placing->offset, placing->error});
    doubt = std::max(doubt, placing->doubt_until);
  }
  return ClockNote::take(clocks, {std::max(oldest->time, doubt)}, 0, doubt);
}

void ChainFeeds::leave_own_note() {
  for (const Point& point : points_) point.link->release({point.key, point.feed.next.log});
}

bool ChainFeeds::have_started() const {
  return std::ranges::all_of(heard(), [](const Point& point) { return point.feed.started; });
}

bool ChainFeeds::have_read_to_end() const {
  return std::ranges::all_of(heard(),
                             [](const Point& point) { return point.link->has_read_to_end(point.feed); });
}

// A tap that has left the chain, is down or has not heard never says that its log has ended.
bool ChainFeeds::have_ended(Nanos now) {
  ending_since_ = std::min(ending_since_, now);
  const auto has_ended = [](const Point& point) { return point.feed.successor.has_value(); };
  const auto is_read = [&](const Point& point) {
    const bool is_dropped = point.feed.state == TapLink::Feed::State::kSent;
    return has_ended(point) || is_dropped || point.link->last_heard() < now - kLastEndWait ||
           through(point.feed.point) > ending_since_;
  };
  return std::ranges::all_of(heard(), has_ended) ||
         (now - kLastEndWait >= ending_since_ && std::ranges::all_of(points_, is_read));
}

bool ChainFeeds::all_answer(Nanos now) const { return std::ranges::min(last_heard()) > now - kSecond; }

bool ChainFeeds::all_give(Nanos now) const {
  return std::ranges::all_of(heard(), [&](const Point& point) {
    return point.feed.started && point.link->last_heard() > now - kAllTapsSilent;
  });
}

bool ChainFeeds::unreached(Nanos now) const {
  const auto silence = [&](Nanos heard_at) { return now - std::max(linked_at_, heard_at); };
  const auto [least, most] = std::ranges::minmax(last_heard(), {}, silence);
  return silence(least) > kAllTapsSilent || silence(most) > kOneTapSilent;
}

bool ChainFeeds::stuck(Nanos now) {
  bool stuck = false;
  for (Point& point : points_) {
    const Nanos through = point.link->through(point.feed);
    const bool paused = point.feed.state == TapLink::Feed::State::kPaused;
    if (std::exchange(point.tended_through, through) != through || paused || point.silent)
      point.moved_at = now;
    stuck |= now - point.moved_at > kOneTapSilent;
  }
  return stuck;
}

}  // namespace cw::verify
