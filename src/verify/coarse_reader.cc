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

CoarseReader::Standing CoarseReader::Standing::of(const CoarseVerifier& verifier, size_t points) {
  Standing standing{verifier.counted_through(), verifier.next_step(), verifier.reported_through(),
                    verifier.has_eased(), verifier.bytes_held()};
  for (size_t point = 0; point < points; ++point)
    standing.names_waiting.push_back(verifier.names_waiting(point));
  return standing;
}

CoarseReader::CoarseReader(Runtime& runtime, SpillThreads& threads, const recover::Span& span,
                           ChainFeeds& feeds, ChainList& list, Options options)
    : runtime_(runtime),
      threads_(threads),
      feeds_(feeds),
      list_(list),
      options_(std::move(options)),
      settings_version_(span.chain().version()),
      verifier_(std::make_shared<CoarseVerifier>(
          span, list.checkpoint(), std::max(options_.bytes / 2, options_.sure_bytes), options_.sure_bytes)),
      standing_(Standing::of(*verifier_, feeds.size())),
      next_{.names = std::vector<size_t>(feeds.size())},
      most_waiting_(
          std::clamp<size_t>(options_.bytes / 2 / feeds.size() / kBytesAName, 1, kMostNamesWaiting)) {
  for (const recover::SourceTap& source : recover::sources_of(span.chain())) {
    if (source.id.point == 0) taggers_.push_back(source.id.instance);
  }
  if (options_.path_ends < kForever) verifier_->end_path(options_.path_ends);
  feeds_.subscribe(*this, span, list.checkpoint(), list.mark(), false, began_, [this](size_t point) {
    tap::Tallying wanted = verifier_->wanted(point);
    wanted.most = most_waiting_;
    return wanted;
  });
}

void CoarseReader::on_start(size_t point, const tap::LogStart& start, Nanos offset) {
  const Nanos since = start.since > kLongAgo ? start.since + offset : kLongAgo;
  const Nanos error = feeds_.error_at(point, since, runtime_.now());
  next_.inputs.emplace_back([=](CoarseVerifier& verifier) { verifier.start(point, start, offset, error); });
}

void CoarseReader::on_tallies(size_t point, std::vector<tap::Tally> tallies, Nanos offset) {
  for (tap::Tally& tally : tallies) {
    const Nanos error = feeds_.error_at(point, tally.stretches.front().first + offset, runtime_.now());
    for (const tap::Tally::Stretch& each : tally.stretches) {
      if (point < taggers_.size() && each.packets > 0)
        add_count({taggers_[point], each.first + offset, each.last + offset, each.packets}, entered_);
    }
    next_.names[point] += tally.weight();
    next_.inputs.emplace_back([=, tally = std::move(tally)](CoarseVerifier& verifier) mutable {
      verifier.add(point, std::move(tally), offset, error);
    });
  }
  count();
}

bool CoarseReader::tend(Nanos lease_end) {
  if (clock_jumped_ || is_over_) return false;
  const Nanos now = runtime_.now();
  lease_end_ = lease_end;
  feeds_.find_silent(now, kForever);
  for (size_t point = 0; point < feeds_.size(); ++point) feeds_.try_to_leave(point);
  next_.is_last |= feeds_.stuck(now);
  next_.reports |= next_.is_last || (now >= saved_at_ + kReportEvery && !(away_ && away_->reports));
  count();
  return !is_over_;
}

size_t CoarseReader::bytes_held() const {
  size_t names = 0;
  for (size_t point = 0; point < feeds_.size(); ++point)
    names += names_waiting(point) - standing_.names_waiting[point];
  return standing_.bytes + names * sizeof(uint64_t);
}

size_t CoarseReader::names_waiting(size_t point) const {
  return standing_.names_waiting[point] + next_.names[point] + (away_ ? away_->names[point] : 0);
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
  if (clock_jumped_ || is_over_) return;
  is_wanted_ = away_ != nullptr;
  if (away_) return pace_feeds();
  const Nanos now = runtime_.now();
  next_.began = now;
  next_.through = std::min(lease_end_, now);
  for (size_t point = 0; point < feeds_.size(); ++point) {
    feeds_.read_lapses(point, now, [&](const tap::Lapse& lapse, Nanos offset, Nanos error) {
      // NOLINTNEXTLINE(*-exception-escape): a copy of a ShedShare always has room.
      next_.inputs.emplace_back([=](CoarseVerifier& verifier) { verifier.add(point, lapse, offset, error); });
    });
    if (!is_written_off(point)) {
      next_.through = std::min(next_.through, countable_through(point));
      continue;
    }
    // What passes an instance after it has left the chain is tampering.
    const Nanos until = std::min(now, feeds_.unlisted_by(point)) + recover::Change::kHeardWithin;
    next_.inputs.emplace_back([point, from = countable_through(point), until](CoarseVerifier& verifier) {
      verifier.write_off(point, from, until);
    });
  }
  next_.doubt_until = std::max(feeds_.unsure_until(), feeds_.doubt_until());
  Job job = std::exchange(next_, {.names = std::vector<size_t>(feeds_.size())});
  if (!threads_.are_wanted()) {
    work(*verifier_, job, runtime_);
    take(job);
    return pace_feeds();
  }
  away_ = std::make_shared<Job>(std::move(job));
  threads_.for_steps().run_for(
      options_.tenant, options_.chain,
      [verifier = verifier_, job = away_, &clock = runtime_]() mutable {
        work(*std::exchange(verifier, nullptr), *job, clock);
      },
      [this, is_alive = std::weak_ptr(is_alive_)] {
        if (is_alive.expired() || clock_jumped_) return;
        const Nanos before = standing_.counted_through;
        const Nanos through = away_->through;
        take(*std::exchange(away_, nullptr));
        is_wanted_ |= standing_.counted_through > before && standing_.next_step <= through;
        is_wanted_ ? count() : pace_feeds();
      });
  pace_feeds();
}

void CoarseReader::work(CoarseVerifier& verifier, Job& job, const Runtime& clock) {
  const Nanos began = clock.now();
  for (Input& input : std::exchange(job.inputs, {})) std::exchange(input, nullptr)(verifier);
  verifier.advance(job.through, job.doubt_until, kMostCountedAtOnce);
  if (job.reports) job.report = verifier.take_report();
  job.standing = Standing::of(verifier, job.names.size());
  job.took = clock.now() - began;
}

void CoarseReader::take(Job& job) {
  const Nanos now = runtime_.now();
  threads_.charge(job.took);
  standing_ = std::move(job.standing);
  if (job.report) {
    saved_at_ = job.began;
    save(*std::move(job.report));
  }
  const bool has_served = standing_.counted_through > now - kCountedUpTo &&
                          standing_.reported_through > kLongAgo &&
                          (standing_.has_eased || standing_.reported_through > began_ + options_.spell);
  const bool has_ended = standing_.reported_through > options_.path_ends && feeds_.have_ended(now);
  is_over_ = job.is_last || (job.reports && (has_served || has_ended));
}

// A log whose names fill their room is read on only if the count's next step needs it.
void CoarseReader::pace_feeds() {
  for (size_t point = 0; point < feeds_.size(); ++point) {
    const bool is_needed = countable_through(point) < standing_.next_step;
    feeds_.set_reading_of(point, names_waiting(point) < most_waiting_ || is_needed);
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

void CoarseReader::save(CoarseVerifier::Report report) {
  const Nanos clock = clock_of_chain();
  VerdictCounts counts;
  for (EnteredCount& each : entered_) {
    each.first_time += clock;
    each.last_time += clock;
    counts.counted_packets += each.packets;
  }
  std::optional<Verdict> verdict;
  if (const Stray& stray = report.stray; stray.notes.has_findings()) {
    const Nanos offset = feeds_.link(0).wall_offset().value_or(runtime_.wall() - runtime_.now());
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
  list_.add_count(std::move(verdict), std::move(report.counted), report.continuing,
                  std::move(report.told_drops), options_.decided, std::exchange(entered_, {}));
}

}  // namespace cw::verify
