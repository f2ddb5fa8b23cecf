#include "verify/coarse_reader.h"

#include "tap/log.h"
#include "verify/chain_clock.h"

namespace cw::verify {
namespace {

constexpr Nanos kReportEvery = kSecond;
constexpr size_t kMostCountedAtOnce = 400'000;  // Names. They take some milliseconds, and fill five answers.
constexpr Nanos kCountedUpTo = kSecond;         // Within this of the present, it has no backlog.

constexpr size_t kMostNamesWaiting = 500'000;

// A name waits, and is on its way in an answer, as bytes and decoded.
constexpr size_t kBytesAName = 4 * sizeof(uint64_t);

}  // namespace

CoarseReader::CoarseReader(Runtime& runtime, const recover::Span& span, ChainFeeds& feeds, ChainList& list,
                           Options options)
    : runtime_(runtime),
      feeds_(feeds),
      list_(list),
      options_(std::move(options)),
      settings_version_(span.chain().version()),
      verifier_(span, list.checkpoint(), std::max(options_.bytes / 2, options_.sure_bytes),
                options_.sure_bytes),
      most_waiting_(
          std::clamp<size_t>(options_.bytes / 2 / feeds.size() / kBytesAName, 1, kMostNamesWaiting)) {
  for (const recover::SourceTap& source : recover::sources_of(span.chain())) {
    if (source.id.point == 0) taggers_.push_back(source.id.instance);
  }
  if (options_.path_ends < kForever) verifier_.end_path(options_.path_ends);
  feeds_.subscribe(*this, span, list.checkpoint(), list.mark(), false, began_, [this](size_t point) {
    tap::Tallying wanted = verifier_.wanted(point);
    wanted.most = most_waiting_;
    return wanted;
  });
}

void CoarseReader::on_start(size_t point, const tap::LogStart& start, Nanos offset) {
  const Nanos since = start.since > kLongAgo ? start.since + offset : kLongAgo;
  verifier_.start(point, start, offset, feeds_.error_at(point, since, runtime_.now()));
}

void CoarseReader::on_tallies(size_t point, std::vector<tap::Tally> tallies, Nanos offset) {
  for (tap::Tally& tally : tallies) {
    const Nanos error = feeds_.error_at(point, tally.stretches.front().first + offset, runtime_.now());
    for (const tap::Tally::Stretch& each : tally.stretches) {
      if (point < taggers_.size() && each.packets > 0)
        add_count({taggers_[point], each.first + offset, each.last + offset, each.packets}, entered_);
    }
    verifier_.add(point, std::move(tally), offset, error);
  }
  if (!clock_jumped_) count();
}

bool CoarseReader::tend(Nanos lease_end) {
  if (clock_jumped_) return false;
  const Nanos now = runtime_.now();
  lease_end_ = lease_end;
  feeds_.find_silent(now, kForever);
  for (size_t point = 0; point < feeds_.size(); ++point) feeds_.try_to_leave(point);
  count();
  const bool is_held_up = feeds_.stuck(now);
  if (!is_held_up && now < saved_at_ + kReportEvery) return true;
  save();
  const bool has_served = verifier_.counted_through() > now - kCountedUpTo &&
                          verifier_.reported_through() > kLongAgo &&
                          (verifier_.has_eased() || verifier_.reported_through() > began_ + options_.spell);
  const bool has_ended = verifier_.reported_through() > options_.path_ends && feeds_.have_ended(now);
  return !is_held_up && !has_served && !has_ended;
}

bool CoarseReader::is_written_off(size_t point) const {
  return feeds_.is_silent(point) || feeds_.has_left(point) ||
         (options_.path_ends < kForever && feeds_.has_stopped(point, runtime_.now()));
}

// A later tally's bounds must begin after this, however roughly it is placed.
Nanos CoarseReader::countable_through(size_t point) const {
  const Nanos complete = feeds_.read_through(point);
  if (complete <= kLongAgo) return kLongAgo;
  return complete - feeds_.error_at(point, complete, runtime_.now()) - kClockError;
}

void CoarseReader::count() {
  const Nanos now = runtime_.now();
  Nanos through = std::min(lease_end_, now);
  for (size_t point = 0; point < feeds_.size(); ++point) {
    feeds_.read_lapses(point, runtime_.now(), [&](const tap::Lapse& lapse, Nanos offset, Nanos error) {
      verifier_.add(point, lapse, offset, error);
    });
    if (!is_written_off(point)) {
      through = std::min(through, countable_through(point));
      continue;
    }
    // What passes an instance after it has left the chain is tampering.
    const Nanos until = std::min(now, feeds_.unlisted_by(point)) + recover::Change::kHeardWithin;
    verifier_.write_off(point, countable_through(point), until);
  }
  verifier_.advance(through, std::max(feeds_.unsure_until(), feeds_.doubt_until()), kMostCountedAtOnce);
  // A log whose names fill their room is read on only if the count's next step needs it.
  for (size_t point = 0; point < feeds_.size(); ++point) {
    feeds_.set_reading_of(point, verifier_.names_waiting(point) < most_waiting_ ||
                                     countable_through(point) < verifier_.next_step());
  }
}

Nanos CoarseReader::clock_of_chain() const {
  const Nanos own = runtime_.wall() - runtime_.now();
  std::vector<Nanos> known;
  for (size_t point = 0; point < taggers_.size(); ++point) {
    if (const std::optional<Nanos> offset = feeds_.link(point).wall_offset()) known.push_back(*offset);
  }
  return known.empty() ? own : chains_clock(known, own);
}

void CoarseReader::save() {
  std::optional<CoarseVerifier::Report> report = verifier_.take_report();
  if (!report) return;
  saved_at_ = runtime_.now();
  const Nanos clock = clock_of_chain();
  VerdictCounts counts;
  for (EnteredCount& each : entered_) {
    each.first_time += clock;
    each.last_time += clock;
    counts.counted_packets += each.packets;
  }
  std::optional<Verdict> verdict;
  if (const Stray& stray = report->stray; stray.notes.has_findings()) {
    const Nanos offset = feeds_.link(0).wall_offset().value_or(runtime_.wall() - saved_at_);
    const Nanos error = feeds_.link(0).worst_error();
    const Nanos last = std::max(stray.last, options_.decided);
    verdict = {.flow = kStrayFlow,
               .packets = stray.notes.extras,
               .first_time = tap::floor_to(stray.first + offset - error, kMicrosecond),
               .last_time = tap::ceil_to(last + offset + error, kMicrosecond),
               .skew_ms = skew_ms(offset, clock),
               .settings_version = settings_version_};
    stray.notes.tell_findings(*verdict);
    counts.add(*verdict);
  }
  options_.on_report(counts);
  list_.add_count(std::move(verdict), std::move(report->counted), report->continuing,
                  std::move(report->told_drops), options_.decided, std::exchange(entered_, {}));
}

}  // namespace cw::verify
