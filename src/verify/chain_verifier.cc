#include "verify/chain_verifier.h"

#include <ranges>

#include "verify/assembler.h"
#include "verify/hop.h"
#include "verify/resumption.h"

namespace cw::verify {
namespace {

// How long after a lapse or blindness it may still explain something.
constexpr Nanos kBlindnessLingers = kStallLimit + 2 * kSecond;

// The exit's runs need no matching, so each one's start is a sync.
struct ExitSync {
  uint64_t index;
  RunId run;
  Nanos time;
};

}  // namespace

struct ChainVerifier::Parts {
  Parts(const pb::Chain& chain, Options given)
      : options(std::move(given)),
        layout(chain),
        settings_version(chain.version()),
        logs(layout.points()),
        streams(layout.points()),
        sums(logs[0]),
        judge(layout, settings_version, options.mark, options.began, options.eager, sums),
        assembler(chain, streams[0], stories, judge, sums, options.wall_offset) {
    Checkpoint& saved = options.checkpoint;
    if (saved.settings_version != settings_version || saved.cursors.size() != layout.points()) {
      saved = {.cursors = std::vector<Cursor>(layout.points())};
    }
    streams[0] = TraceStream(saved.trace);
    for (size_t point = 0; point < layout.exit(); ++point) {
      hops.push_back(std::make_unique<Hop>(
          HopEnds{static_cast<uint8_t>(point), layout.may_drop(point), layout.may_send(point), logs[point],
                  logs[point + 1], streams[point + 1], streams[point], stories, old_packets_until}));
    }
  }

  void add_exit_run(const tap::Run& run, Nanos offset) {
    TraceStream& stream = streams.back();
    const RunId id = logs.back().next_id();
    exit_syncs.back().time = run.first + offset;
    std::ranges::transform(run.sightings, stream.extend(run.sightings.size()), [](const Sighting& sighting) {
      return Trace{.digest = sighting.digest,
                   .exit_time = sighting.time,
                   .tag = sighting.tag,
                   .health = sighting.health};
    });
    stream.close({.first = run.first + offset, .last = run.last + offset, .run = id});
    logs.back().skip_run();
    exit_syncs.push({stream.end(), logs.back().next_id(), run.last + offset});
  }

  void begin() {
    if (!resumption.exact()) judge.forget_saved_strays();
    for (size_t point = 0; resumption.counts_hold() && point < streams.size(); ++point)
      streams[point].skip(options.checkpoint.cursors[point].skip);
    // The record of the tagger's lost log ends where its new one begins, and an exit may have changed later.
    if (exit_renewed > tagger_start + kClockError) judge.note_exit_gap(tagger_start, exit_renewed);
    // The last verdict's time alone would not do, since the wall clock may have stepped back.
    if (exit_lost_until) judge.note_exit_gap(tagger_start, *exit_lost_until, true);

    Nanos earliest = kForever;
    Nanos latest = kLongAgo;
    for (PointLog& log : logs) {
      log.add_blind(kLongAgo, std::max(options.doubt_until, resumption.out_of_step_until()));
      const Nanos time = std::min(log.cursor_time(), kForever / 2);
      earliest = std::min(earliest, time);
      latest = std::max(latest, time);
    }
    for (size_t point = 0; point < hops.size(); ++point)
      hops[point]->begin(options.checkpoint.cursors[point].losses, earliest, latest);
    judge.reported().restore(options.checkpoint.reported,
                             std::ranges::max_element(logs, {}, &PointLog::through)->through());
    begun = true;
  }

  // The oldest run that the point's stream, or the hop that writes it, still holds.
  RunId oldest_run(size_t point) const {
    if (!streams[point].empty()) return streams[point].front().run;
    return point == layout.exit() ? logs[point].next_id() : hops[point]->settler().next_run();
  }

  Place oldest_start() const {
    const Place open = assembler.oldest_start();
    return std::min(open, judge.oldest_start().value_or(open));
  }

  Options options;
  Layout layout;
  uint32_t settings_version;
  std::vector<PointLog> logs;
  std::vector<TraceStream> streams;
  Stories stories;
  Nanos old_packets_until = kLongAgo;
  std::vector<std::unique_ptr<Hop>> hops;
  Fifo<ExitSync> exit_syncs;
  SumCheck sums;
  Judge judge;
  Assembler assembler;
  Resumption resumption;
  Nanos tagger_start = kForever;
  Nanos tagger_overran = kLongAgo;
  Nanos exit_renewed = kLongAgo;         // When its log began, if that follows one which no checkpoint names.
  std::optional<Nanos> exit_lost_until;  // If its log does not resume at the checkpoint.
  uint32_t advances = 0;
  bool begun = false;
};

ChainVerifier::ChainVerifier(const pb::Chain& chain, Options options)
    : parts_(std::make_unique<Parts>(chain, std::move(options))) {}

ChainVerifier::~ChainVerifier() = default;

void ChainVerifier::start(size_t point, const tap::LogStart& start, Nanos offset) {
  Parts& parts = *parts_;
  PointLog& log = parts.logs[point];
  const Cursor& cursor = parts.options.checkpoint.cursors[point];
  const Nanos since = start.since <= kLongAgo ? kLongAgo : start.since + offset;
  using enum Resumption::Start;
  const Resumption::Start how =
      log.started() ? kAfterGap : parts.resumption.take(cursor, start, since, offset);
  log.start(start.log, start.run, how == kResumes ? std::nullopt : std::optional(since), offset);

  if (point == 0) {
    parts.tagger_start = std::min(parts.tagger_start, since);
    if (how == kAfterGap && start.run > 0) parts.tagger_overran = since;
    parts.assembler.start(start.log, log.next_id(), since);
  } else if (point == parts.layout.exit()) {
    // Only the exit sees every injection, so what it missed must be said even if the chain seemed idle.
    if (how == kAfterGap && log.next_id().life == 0) {
      parts.exit_lost_until = since;
    } else if (how == kAfterGap) {
      parts.judge.note_exit_gap(log.through(), since);
    }
    if (how == kNew && tap::follows_another(start.log)) parts.exit_renewed = since;
    parts.exit_syncs.push({parts.streams[point].end(), log.next_id(), since});
  }
}

void ChainVerifier::add(size_t point, tap::Run&& run, Nanos offset) {
  Parts& parts = *parts_;
  if (point == parts.layout.exit()) return parts.add_exit_run(run, offset);
  auto sum_state = PointLog::SumState::kKnown;
  if (point == 0) {
    parts.assembler.add(parts.logs[0].next_id(), run, offset);
    sum_state = PointLog::SumState::kUnasked;
  }
  parts.logs[point].add(run, offset, sum_state);
}

void ChainVerifier::add(size_t point, const tap::Lapse& lapse, Nanos offset) {
  parts_->logs[point].add(lapse, offset);
}

void ChainVerifier::progress(size_t point, Nanos through) {
  if (parts_->logs[point].started()) parts_->logs[point].progress(through);
}

void ChainVerifier::doubt(Nanos until) {
  for (PointLog& log : parts_->logs) log.add_blind(kLongAgo, until);
}

void ChainVerifier::expect_old_packets(Nanos until) {
  if (!parts_->options.checkpoint.past_old_packets) parts_->old_packets_until = until;
}

std::vector<ChainVerifier::Question> ChainVerifier::take_questions() {
  std::vector<Question> questions;
  for (size_t point = 0; point < parts_->logs.size(); ++point) {
    for (const tap::Question& question : parts_->logs[point].take_questions())
      questions.push_back({point, question});
  }
  return questions;
}

void ChainVerifier::answer(size_t point, tap::Evidence evidence) {
  if (point == 0) parts_->sums.answer(evidence);
  parts_->logs[point].answer(std::move(evidence));
}

std::vector<Verdict> ChainVerifier::advance(size_t most_bytes) {
  Parts& parts = *parts_;
  if (must_rewind() || !std::ranges::all_of(parts.logs, &PointLog::started)) return {};
  if (!parts.begun) parts.begin();
  if (parts.options.eager) parts.logs[0].ask_unasked_sums();

  parts.streams.back().set_through(parts.logs.back().through());
  for (const std::unique_ptr<Hop>& hop : parts.hops | std::views::reverse) hop->advance();
  parts.assembler.advance(parts.logs[0].through());
  std::vector<Verdict> verdicts = parts.judge.decide(parts.assembler.progress(), most_bytes);

  const Nanos settled = parts.streams[0].through();
  for (size_t point = 0; point < parts.logs.size(); ++point) {
    if (parts.logs[point].has_details()) parts.logs[point].forget_details_before(parts.oldest_run(point));
    if (settled > kLongAgo) parts.logs[point].forget_lapses_before(settled - kBlindnessLingers);
  }
  parts.sums.forget_before(parts.oldest_start().run);
  if (++parts.advances % 1024 == 0) checkpoint();  // Which forgets the syncs before it.
  return verdicts;
}

uint64_t ChainVerifier::oldest_needed(size_t point) const {
  const uint64_t held = parts_->oldest_run(point).number;
  return point == 0 ? std::min(held, parts_->oldest_start().run.number) : held;
}

Checkpoint ChainVerifier::checkpoint() {
  Parts& parts = *parts_;
  if (!parts.begun) return parts.options.checkpoint;
  Checkpoint checkpoint{.settings_version = parts.settings_version};
  Nanos earliest = kForever;
  const auto add_cursor = [&](size_t point, RunId run, uint64_t skip, Nanos time) -> Cursor& {
    earliest = std::min(earliest, time);
    const PointLog& log = parts.logs[point];
    // Its blindness explains what the hops above it lost, and their cuts may be much earlier than its own.
    Cursor& cursor = checkpoint.cursors.emplace_back(Cursor{log.log_of(run), run.number, skip});
    if (log.unsure_until() > kLongAgo && log.unsure_until() + 2 * kClockError > earliest)
      cursor.unsure_until =
          std::max<Nanos>(log.unsure_until() - log.offset(), 0) / kMillisecond * kMillisecond;
    return cursor;
  };

  uint64_t wanted = parts.oldest_start().trace;
  for (size_t point = 0; point < parts.hops.size(); ++point) {
    Settler& settler = parts.hops[point]->settler();
    const Settler::Sync& sync = settler.sync_before(wanted);
    if (point == 0) {
      checkpoint.trace = wanted = sync.above;
      parts.sums.forget_before(sync.run);  // The tagger may be told to let those go.
    }
    add_cursor(point, sync.run, wanted - sync.above, sync.time).losses =
        settler.losses().save(sync.above, sync.time);
    wanted = sync.below;
  }
  Fifo<ExitSync>& syncs = parts.exit_syncs;
  // A replay must meet the exit's gap again until its record has been given.
  while (syncs.size() > 1 && syncs[1].index <= wanted && !parts.judge.has_exit_gap()) syncs.pop();
  add_cursor(parts.layout.exit(), syncs.front().run, wanted - syncs.front().index, syncs.front().time);
  checkpoint.past_old_packets = earliest > parts.old_packets_until;
  checkpoint.reported = parts.judge.reported().save(earliest - kBlindnessLingers);
  return checkpoint;
}

Nanos ChainVerifier::complete_through() const {
  const Parts& parts = *parts_;
  if (!parts.begun || must_rewind()) return kLongAgo;
  const Nanos through = std::min(
      {parts.streams[0].unread_from(), parts.assembler.oldest_last(), parts.judge.oldest_undecided()});
  // A block whose runs were overrun is known only once it closes.
  const bool all_known = through > parts.tagger_overran + tap::kMaxBlockTime + kClockError;
  return all_known ? through : std::min(through, parts.tagger_overran - tap::kMaxBlockTime);
}

bool ChainVerifier::idle() const {
  const Parts& parts = *parts_;
  return parts.begun && parts.assembler.idle() && parts.judge.idle() &&
         std::ranges::all_of(parts.streams, &TraceStream::empty) &&
         std::ranges::all_of(parts.logs, [](const PointLog& log) { return log.runs().empty(); }) &&
         std::ranges::all_of(parts.hops, [](const auto& hop) { return hop->settler().empty(); });
}

size_t ChainVerifier::backlog() const {
  size_t packets = 0;
  for (const TraceStream& stream : parts_->streams) packets += stream.end() - stream.head();
  for (const PointLog& log : parts_->logs)
    packets += log.runs().size() * sizeof(PointLog::Entry) / sizeof(Trace);
  return packets;
}

void ChainVerifier::prefetch_for_add(size_t point) const {
  const Parts& parts = *parts_;
  prefetch_object(&parts.logs[point]);
  if (point == 0) parts.assembler.prefetch();
  if (point == parts.layout.exit()) {
    prefetch_object(&parts.streams[point]);
    parts.exit_syncs.prefetch(0);
  }
}

void ChainVerifier::prefetch_for_advance(int depth) const {
  const Parts& parts = *parts_;
  if (depth == 0) {
    prefetch_object(&parts);
  } else if (depth == 1) {
    prefetch_items(parts.logs);
    prefetch_items(parts.streams);
    prefetch_items(parts.hops);
  } else if (depth == 2) {
    for (const std::unique_ptr<Hop>& hop : parts.hops) prefetch_object(hop.get());
  } else {
    for (const PointLog& log : parts.logs) log.runs().prefetch(2);
    for (const TraceStream& stream : parts.streams) stream.prefetch();
    for (const std::unique_ptr<Hop>& hop : parts.hops) hop->settler().prefetch();
    parts.sums.prefetch();
    parts.judge.prefetch();
    parts.assembler.prefetch();
  }
}

bool ChainVerifier::must_rewind() const { return parts_->sums.differs(); }
void ChainVerifier::set_wall_offset(Nanos offset) { parts_->assembler.set_wall_offset(offset); }
void ChainVerifier::stop_being_eager() { parts_->options.eager = false; }
const Mark& ChainVerifier::mark() const { return parts_->judge.mark(); }
size_t ChainVerifier::open_blocks() const {
  return parts_->assembler.open_blocks() + parts_->judge.undecided();
}
std::optional<uint32_t> ChainVerifier::take_noise_report() { return parts_->assembler.take_noise_report(); }
std::vector<Explanation> ChainVerifier::take_explanations() { return parts_->judge.take_explanations(); }

}  // namespace cw::verify
