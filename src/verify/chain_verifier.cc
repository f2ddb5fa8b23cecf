#include "verify/chain_verifier.h"

#include <ranges>

#include "base/point.h"
#include "verify/hop.h"
#include "verify/replay_point.h"
#include "verify/unlogged_spells.h"

namespace cw::verify {
namespace {

// What a replay no longer needs is forgotten when its place moves, which is tried this often at the least.
constexpr uint32_t kAdvancesBetweenMoves = 64;

// A tagger may take this long to hear of a new chain and attach.
constexpr Nanos kTimeToAttach = 5 * kSecond;

Checkpoint for_settings(Checkpoint saved, uint32_t version, size_t points) {
  if (saved.settings_version == version && saved.cursors.size() == points) return saved;
  return {.settings_version = version, .cursors = std::vector<Cursor>(points)};
}

Points points_in_kernel(const pb::Chain& chain) {
  Points points = in_kernel(chain.exit()) ? 1 : 0;
  for (const pb::Function& function : chain.functions() | std::views::reverse)
    points = points << 2 | (in_kernel(function.witness()) ? 3 : 0);
  return points << 1 | (in_kernel(chain.tagger()) ? 1 : 0);
}

}  // namespace

struct ChainVerifier::Parts {
  // A log below the tagger, whose first start has something unread before it.
  struct LaterLog {
    size_t point;
    Nanos since;
    bool is_new;  // No checkpoint names what was before. Otherwise it does not resume at its cursor.
  };

  Parts(const pb::Chain& chain, Options given)
      : options(std::move(given)),
        chain_id(chain.id()),
        in_kernel(points_in_kernel(chain)),
        key(*Key::from_bytes(chain.key())),
        evidence(chain),
        streams(layout.points()),
        notebook(layout.points()),
        tally(
            evidence, notebook, copies, [this](Tag tag, Passing packet) { return find_block(tag, packet); },
            options.began),
        judge(
            evidence,
            {chain.version(), options.mark, options.began, std::min(options.began, options.called_complete)},
            notebook, copies, sums),
        assembler(chain, {streams[0], evidence, notebook, copies, tally, judge, sums}, options.wall_offset,
                  options.folds),
        replay(evidence, notebook, copies, tally,
               for_settings(std::move(options.checkpoint), chain.version(), layout.points())) {
    evidence.spare_error = options.spare_error;
    evidence.streams_counted = options.streams_counted;
    for (size_t point = 0; point < layout.exit(); ++point) {
      const HopEnds ends{static_cast<uint8_t>(point), logs[point], logs[point + 1], streams[point + 1],
                         streams[point]};
      hops.push_back(std::make_unique<Hop>(ends, evidence));
    }
  }

  std::optional<Home> find_block(Tag tag, Passing packet) {
    for (const std::optional<Tag> flow : {std::optional(tag), std::optional<Tag>()}) {
      std::optional<Home> home = assembler.find(flow, packet);
      if (!home) home = judge.find(flow, packet);
      if (home) return home->serial == Home::kNobody ? std::nullopt : home;
    }
    return std::nullopt;
  }

  void add_exit_run(const tap::Run& run, Nanos offset, Nanos error) {
    TraceStream& stream = streams.back();
    const PointLog::Past past = logs.back().count(run, offset, error);
    if (run.sightings.empty()) return;
    std::ranges::transform(run.sightings, stream.extend(run.sightings.size()), [&](const Sighting& sighting) {
      return Trace{.digest = sighting.digest,
                   .exit_time = sighting.time,
                   .envelope = sighting.envelope,
                   .health = sighting.health,
                   .tag = sighting.tag,
                   .seen_stamp = Trace::stamp(sighting.time + offset + error)};
    });
    stream.close({.first = past.first, .last = past.last, .run = past.id, .timed = true});
    logs.back().note_seam(past.id, {.place = stream.end()});
  }

  // In the kernel, a chain's packets do not wait for its first log.
  void note_late_start() {
    const Mark& mark = options.mark;
    if ((in_kernel & 1) == 0 || mark.log != 0 || mark.stands_in()) return;
    if (options.added_by >= tagger_start - kTimeToAttach) return;
    // The controller's date is on another clock, so it can only lengthen the record.
    const Nanos dated = mark.last_time > 0 ? mark.last_time - assembler.progress().wall_offset : kForever;
    judge.note_gap(0, std::min(options.added_by, dated), tagger_start);
  }

  void begin() {
    note_late_start();
    for (const auto& [point, since, is_new] : later_logs) {
      // The record of the tagger's lost log ends where its new one begins, and another tap may have changed
      // later. The last verdict's time alone would not do, since the wall clock may have stepped back.
      if (!is_new || since > tagger_start + kClockError) judge.note_gap(point, tagger_start, since, !is_new);
    }
    for (PointLog& log : logs) log.trouble.add_blind(kLongAgo, options.doubt_until);
    Nanos judged_until = options.doubt_until;  // A misplaced run's packets are in their blocks all the same.
    // A block with no verdict began at the mark's time, and those that have one ended before it did.
    if (logs[0].has_gap && options.mark.next_block > 0) {
      const Nanos marked = options.mark.last_time - assembler.progress().wall_offset;
      judged_until = std::max(
          judged_until, std::min({marked + tap::kMaxBlockTime + kClockError, tagger_start, options.began}));
    }
    tally.set_judged_until(judged_until);
    replay.begin(options.began);
    for (const std::unique_ptr<Hop>& hop : hops) hop->begin();
    begun = true;
  }

  // One pass from the exit's packets to the notebook. Returns whether another would get further.
  bool resolve() {
    bool more = false;
    streams.back().set_through(logs.back().through());
    for (const std::unique_ptr<Hop>& hop : hops | std::views::reverse) more |= hop->advance();
    assembler.advance(logs[0].through());
    Nanos listed = assembler.dealt();
    for (const std::unique_ptr<Hop>& hop : hops) listed = std::min(listed, hop->listed_through());
    unlogged.advance(replay.saved());
    tally.advance(listed);
    return more;
  }

  // The oldest run that the point's stream, or the hop that writes it, still holds.
  RunId oldest_run(size_t point) const {
    return streams[point].empty() ? logs[point].cursor() : streams[point].front().run;
  }

  // All that is earlier has been told.
  Nanos undecided() const {
    Nanos time = std::min({tally.resolved(), assembler.oldest_start(), judge.oldest_start()});
    for (const TraceStream& stream : streams) time = std::min(time, stream.unread_from());
    return time;
  }

  Options options;
  ChainId chain_id;
  Points in_kernel;
  Key key;
  Evidence evidence;
  const Layout& layout = evidence.layout;
  std::vector<PointLog>& logs = evidence.logs;
  std::vector<TraceStream> streams;
  std::vector<std::unique_ptr<Hop>> hops;
  Notebook notebook;
  UnloggedSpells unlogged{evidence, notebook, options.began};
  Copies copies{evidence, notebook};
  SumCheck sums{logs[0]};
  Tally tally;
  Judge judge;
  Assembler assembler;
  ReplayPoint replay;
  Nanos tagger_start = kForever;
  std::vector<LaterLog> later_logs;  // Until their records have been given.
  uint32_t advances = 0;
  bool begun = false;
  bool unfinished = false;
  bool must_save = false;
};

ChainVerifier::ChainVerifier(const pb::Chain& chain, Options options)
    : parts_(std::make_unique<Parts>(chain, std::move(options))) {}

ChainVerifier::~ChainVerifier() = default;

void ChainVerifier::start(size_t point, const tap::LogStart& start, Nanos offset) {
  Parts& parts = *parts_;
  PointLog& log = parts.logs[point];
  const Nanos since = start.since <= kLongAgo ? kLongAgo : start.since + offset;
  const bool first = !log.started();
  const bool is_new = first && parts.replay.saved().cursors[point].log == 0 && start.run == 0;
  const bool resumes = first && parts.replay.resume(point, start, offset);
  const bool after_gap = !is_new && !resumes;
  log.has_gap |= after_gap;
  if (!resumes) log.trouble.add_blind(log.through(), since);
  log.start(start.log, start.run, since, offset);

  if (point == 0) {
    parts.tagger_start = std::min(parts.tagger_start, since);
    parts.assembler.start(start.log, log.next_id(), since, start.blocks);
  } else if (!first) {
    parts.judge.note_gap(point, log.through(), since);
  } else if (after_gap || (is_new && tap::follows_another(start.log))) {
    parts.later_logs.push_back({point, since, is_new});
  }
}

void ChainVerifier::add(size_t point, tap::Run&& run, Nanos offset, Nanos error) {
  Parts& parts = *parts_;
  if (point == parts.layout.exit()) return parts.add_exit_run(run, offset, error);
  for (const Digest digest : point > 0 ? std::span(run.returned) : std::span<Digest>()) {
    parts.evidence.hops[point - 1].returned.remember({.digest = digest,
                                                      .run = parts.logs[point].next_id(),
                                                      .sent = run.first + offset - error,
                                                      .sent_by = run.last + offset + error});
  }
  if (!run.ties.empty() && point > 0) {
    PointLog& log = parts.logs[point];
    if (!log.untier)
      log.untier = std::make_unique<Untier>(parts.key, parts.evidence.names, point,
                                            [&parts](Ref ref) { return parts.evidence.find(ref); });
    log.untier->add(log.next_id(), std::move(run.ties));
  }
  if (point == 0) parts.assembler.add(parts.logs[0].next_id(), run, offset, error);
  parts.logs[point].add(run, offset, error,
                        point == 0 ? PointLog::SumState::kUnasked : PointLog::SumState::kKnown);
}

void ChainVerifier::add(size_t point, tap::Lapse lapse, Nanos offset, Nanos excess_error) {
  // One that names no chain is about the tap's sockets, unless its whole machine slept.
  const bool spared = (parts_->in_kernel >> point & 1) != 0 && !tap::is_boundless(lapse);
  if (lapse.chain == 0 ? spared : lapse.chain != parts_->chain_id) return;
  const bool uncut = lapse.kind == tap::Lapse::Kind::kUncut;
  if (uncut) lapse.kind = tap::Lapse::Kind::kUnlogged;
  parts_->unlogged.add(point, lapse, offset);
  const Nanos ended = lapse.to;
  lapse.from -= excess_error;
  lapse.to += excess_error;
  lapse.from += offset;
  lapse.to += offset;
  parts_->logs[point].trouble.add(lapse, ended);
  for (size_t later = point + 1; uncut && later < parts_->logs.size(); ++later)
    parts_->logs[later].trouble.borrow(lapse);
}

void ChainVerifier::progress(size_t point, Nanos through, Nanos error) {
  if (!parts_->logs[point].started() || through <= kLongAgo) return;
  parts_->logs[point].progress(through == kForever ? kForever : through - error);
}

void ChainVerifier::expect_old_packets(Nanos until) {
  if (!parts_->replay.saved().past_old_packets) parts_->evidence.old_packets_until = until;
}

std::vector<ChainVerifier::Question> ChainVerifier::take_questions() {
  std::vector<Question> questions;
  for (size_t point = 0; point < parts_->logs.size(); ++point) {
    for (const tap::Question& question : parts_->logs[point].take_questions())
      questions.push_back({point, question});
  }
  if (const auto question = parts_->assembler.macs().take_question()) questions.push_back({0, *question});
  return questions;
}

void ChainVerifier::answer(size_t point, tap::Evidence evidence) {
  if (evidence.question.shares) return parts_->assembler.macs().answer(evidence);
  if (point == 0) parts_->sums.answer(evidence);
  parts_->logs[point].answer(std::move(evidence));
}

std::vector<Verdict> ChainVerifier::advance(size_t most_bytes, const std::function<bool()>& out_of_time) {
  Parts& parts = *parts_;
  parts.unfinished = false;
  if (must_rewind() || !std::ranges::all_of(parts.logs, &PointLog::started)) return {};
  if (!parts.begun) parts.begin();
  if (parts.options.eager) parts.logs[0].ask_unasked_sums();
  while (!parts.unfinished && parts.resolve()) parts.unfinished = out_of_time();

  for (size_t point = 1; point < parts.logs.size(); ++point) {
    if (const auto lost = std::exchange(parts.logs[point].passed_over, std::nullopt))
      parts.judge.note_gap(point, lost->from, lost->to);
  }

  std::vector<Verdict> verdicts;
  Progress progress = parts.assembler.progress();
  progress.resolved = parts.tally.resolved();
  parts.judge.decide(progress, most_bytes, verdicts);
  if (!parts.judge.has_gaps()) parts.later_logs.clear();
  parts.must_save |= parts.notebook.take_news();
  parts.must_save |= parts.replay.follow_new_logs(parts.judge.has_gaps());

  for (size_t point = 0; point < parts.logs.size(); ++point) {
    if (parts.logs[point].has_details()) parts.logs[point].forget_details_before(parts.oldest_run(point));
  }
  const Nanos undecided = parts.undecided();
  parts.sums.forget_before(undecided);
  for (const PointLog& log : parts.logs) {
    if (log.untier && undecided > kLongAgo) log.untier->forget_before(undecided - kStallLimit);
  }
  if (undecided > kLongAgo) parts.evidence.names.forget_before(undecided - kStallLimit);
  if (++parts.advances % kAdvancesBetweenMoves == 0) parts.replay.advance(parts.assembler.cuts(), undecided);
  return verdicts;
}

uint64_t ChainVerifier::oldest_needed(size_t point) const {
  const RunId held = parts_->oldest_run(point);
  return (point == 0 ? std::min(held, parts_->sums.oldest().value_or(held)) : held).number;
}

bool ChainVerifier::must_save_checkpoint() const { return parts_->must_save; }

Checkpoint ChainVerifier::checkpoint() {
  Parts& parts = *parts_;
  if (!parts.begun) return parts.replay.saved();
  if (!must_rewind()) parts.replay.advance(parts.assembler.cuts(), parts.undecided());
  parts.must_save = false;
  Checkpoint checkpoint = parts.replay.checkpoint();
  parts.unlogged.save(parts.replay.saved(), checkpoint);
  // A replay must meet each gap again until its record has been given.
  for (const auto& [point, since, is_new] : parts.later_logs) {
    if (!is_new) checkpoint.cursors[point] = parts.replay.saved().cursors[point];
  }
  return checkpoint;
}

Nanos ChainVerifier::complete_through() const {
  const Parts& parts = *parts_;
  if (!parts.begun || must_rewind()) return kLongAgo;
  Nanos through =
      std::min({parts.tally.resolved(), parts.assembler.oldest_last(), parts.judge.oldest_undecided()});
  for (const TraceStream& stream : parts.streams) through = std::min(through, stream.unread_from());
  // A block whose first runs were overrun is known only once it closes.
  if (through > parts.assembler.unknown_until()) return through;
  return std::min(through, mark().last_time - parts.assembler.progress().wall_offset);
}

bool ChainVerifier::idle() const {
  const Parts& parts = *parts_;
  return parts.begun && parts.assembler.idle() && parts.judge.idle() && parts.tally.idle() &&
         parts.unlogged.idle() && parts.logs[0].through() > parts.assembler.unknown_until() &&
         std::ranges::all_of(parts.streams, &TraceStream::empty) &&
         std::ranges::all_of(parts.logs, [](const PointLog& log) { return log.runs().empty(); });
}

size_t ChainVerifier::backlog() const {
  size_t packets = 0;
  for (const TraceStream& stream : parts_->streams) packets += stream.end() - stream.head();
  for (const PointLog& log : parts_->logs)
    packets += log.runs().size() * sizeof(PointLog::Entry) / sizeof(Trace);
  return packets;
}

// The records take a third. The rest is their indexes, and the queues' room to grow.
size_t ChainVerifier::bytes_held() const {
  size_t bytes = backlog() * sizeof(Trace) + open_blocks() * sizeof(ClosedBlock) + parts_->copies.bytes() +
                 parts_->assembler.recent_bytes();
  for (const Differences& hop : parts_->evidence.hops) {
    bytes += (hop.missing.size() + hop.blocked.size()) * sizeof(Missing) + hop.extra.size() * sizeof(Extra) +
             hop.shed.size() * sizeof(Shed::Packet);
  }
  size_t exact = parts_->evidence.names.bytes();
  for (const PointLog& log : parts_->logs) exact += log.seam_bytes();
  return 3 * bytes + exact;
}

void ChainVerifier::prefetch_for_add(size_t point) const {
  const Parts& parts = *parts_;
  prefetch_object(&parts.logs[point]);
  if (point == 0) parts.assembler.prefetch();
  if (point == parts.layout.exit()) prefetch_object(&parts.streams[point]);
}

void ChainVerifier::prefetch_for_advance(int depth) const {
  const Parts& parts = *parts_;
  if (depth == 0) {
    prefetch_object(&parts);
  } else if (depth == 1) {
    prefetch_items(parts.logs);
    prefetch_items(parts.streams);
    prefetch_items(parts.hops);
    prefetch_items(parts.evidence.hops);
  } else if (depth == 2) {
    for (const std::unique_ptr<Hop>& hop : parts.hops) prefetch_object(hop.get());
  } else {
    for (const PointLog& log : parts.logs) log.runs().prefetch(2);
    for (const TraceStream& stream : parts.streams) stream.prefetch();
    parts.sums.prefetch();
    parts.judge.prefetch();
    parts.assembler.prefetch();
  }
}

bool ChainVerifier::unfinished() const { return parts_->unfinished; }
bool ChainVerifier::must_rewind() const { return parts_->sums.differs(); }
void ChainVerifier::set_wall_offset(Nanos offset, Nanos error) {
  parts_->assembler.set_wall_offset(offset, error);
}
void ChainVerifier::note_idle(Nanos until, std::optional<Nanos> wall_offset) {
  const Nanos offset = std::min(parts_->assembler.progress().wall_offset, wall_offset.value_or(kForever));
  if (until > kLongAgo) parts_->judge.note_idle(until - kClockError, offset);
}
std::optional<Nanos> ChainVerifier::mark_wall_offset() const { return parts_->judge.mark_wall_offset; }
void ChainVerifier::set_mark_wall_offset(std::optional<Nanos> offset) {
  parts_->judge.mark_wall_offset = offset;
}
void ChainVerifier::stop_being_eager() { parts_->options.eager = false; }
const Mark& ChainVerifier::mark() const { return parts_->judge.mark(); }
size_t ChainVerifier::open_blocks() const {
  return parts_->assembler.open_blocks() + parts_->judge.undecided();
}
Feedback ChainVerifier::take_feedback() { return parts_->assembler.macs().take_feedback(); }
std::vector<Explanation> ChainVerifier::take_explanations() { return parts_->judge.take_explanations(); }

}  // namespace cw::verify
