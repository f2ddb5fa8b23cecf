#include "verify/chain_verifier.h"

#include "base/point.h"
#include "tap/log.h"
#include "verify/lost_time.h"

namespace cw::verify {
namespace {

// What a checkpoint spends on the core, unless the packets inside the chain take more. Past the second limit
// it has no core, since the ledger would refuse it.
constexpr size_t kCoreBytes = 32 << 10;
constexpr size_t kMostCoreBytes = 768 << 10;

// Under other settings a checkpoint says nothing of the logs, but its findings are still to be told.
Checkpoint for_settings(Checkpoint saved, uint32_t version, size_t points) {
  if (saved.settings_version != version || !saved.place.has_points(points)) saved.place = {};
  return saved;
}

recover::Recovery::Options recovery_options(const pb::Chain& chain, const ChainVerifier::Options& options,
                                            const recover::Place& place) {
  const Mark& mark = options.mark;
  const bool live = options.began > kLongAgo;
  // Without the core that read them, the logs would show again what has been told.
  const bool rereads = place.cursors_only && !place.points.empty();
  return {.live = live,
          .had_owner = live && (mark.log != 0 || mark.stands_in()),
          .lost_because = mark.settings_version != chain.version() && !mark.stands_in()
                              ? Reason::kSettingsChanged
                              : Reason::kTapBlind,
          .began = options.began,
          .doubt_until = std::max(options.doubt_until, rereads ? options.began : kLongAgo),
          .saved = place,
          .bounds_of = options.bounds_of};
}

}  // namespace

struct ChainVerifier::Parts {
  Parts(const pb::Chain& chain, const Options& options)
      : settings_version(chain.version()),
        on_sent(options.on_sent),
        layout(chain),
        shape(recover::shape_of(chain)),
        saved(for_settings(options.checkpoint, settings_version, layout.points())),
        recovery(chain, recovery_options(chain, options, saved.place)),
        assembler(chain, options.folds, [this](Tag tag) { return recovery.own_tag(tag); }),
        strays(options.wall_offset, std::min(options.began, options.called_complete)),
        attribution(layout, recovery, assembler, strays),
        judge(settings_version, options.mark, {layout, assembler, attribution, strays}),
        lost_time(
            layout, saved,
            {options.began, in_kernel(chain.tagger()) ? options.added_by : kForever, options.wall_offset}) {}

  // Returns false until every log has started.
  bool begin() {
    std::optional<recover::Recovery::Start> start = recovery.begin();
    if (start && start->resumes) {
      Result<decide::Core> loaded = decide::Core::load(shape, start->time, saved.core);
      if (loaded) core.emplace(std::move(*loaded));
      if (!loaded) start = recovery.begin(true);
      must_save |= !loaded;  // Or each later owner would doubt all the time since.
    }
    if (!start) return false;
    if (!core) core.emplace(shape, start->time);
    began_at = start->time;
    judge.note_start(lost_time.tagger_since(), lost_time.tagger_resumes());
    const bool same_places = start->resumes && lost_time.tagger_resumes();
    attribution.inherit(std::exchange(saved, {}), same_places ? std::optional(began_at) : std::nullopt);
    return true;
  }

  // Takes some more of the logs through the core and into the notes. Returns whether there is more.
  bool step() {
    const bool more = recovery.advance(*core);
    for (Fifo<recover::SentRun>& sent = recovery.sent(); !sent.empty(); sent.pop()) {
      if (on_sent) on_sent(sent.front());
      assembler.deal(std::move(sent.front()));
    }
    if (const std::optional<Nanos> offset = assembler.take_wall_offset()) strays.set_wall_offset(*offset);

    decide::Output output;
    core->advance(output);
    if (!output.findings.empty() || !output.sequels.empty()) found_at = std::min(core->now(), logs_end);
    attribution.add(output, *core, judge.told());
    for (const recover::LostLog& lost : recovery.take_lost_logs(core->now())) lost_time.add(lost);
    for (const recover::LinkTalk& talk : recovery.take_link_talk()) judge.add(talk);
    lost_time.write(judge, strays);

    // A packet that is decided gets no exit time later. But a saved core decided what a replay has yet to
    // read.
    const decide::Place decided = recovery.is_replaying() ? 0 : core->decided({});
    assembler.read_timing(
        [&](recover::SentRun& run) { return recovery.settle(run, run.place + run.count <= decided); },
        recovery.sent_through());
    return more;
  }

  Nanos complete_through() const {
    if (!core) return kLongAgo;
    const Nanos through =
        std::min({logs_end, core->told_through(), recovery.through(), assembler.oldest_last(),
                  judge.oldest_undecided(), attribution.complete_through(), strays.complete_through()});
    // A block whose first runs were overrun is known only once it closes.
    if (through > assembler.unknown_until()) return through;
    return std::min(through, judge.mark().last_time - strays.wall_offset());
  }

  uint32_t settings_version;
  std::function<void(const recover::SentRun&)> on_sent;
  Layout layout;
  decide::Chain shape;
  Checkpoint saved;  // Until the core has begun.
  recover::Recovery recovery;
  std::optional<decide::Core> core;
  Nanos began_at = kLongAgo;
  Assembler assembler;
  Strays strays;
  Attribution attribution;
  Judge judge;
  LostTime lost_time;
  Nanos logs_end = kForever;
  Nanos found_at = kLongAgo;
  bool unfinished = false;
  bool must_save = false;
};

ChainVerifier::ChainVerifier(const pb::Chain& chain, const Options& options)
    : parts_(std::make_unique<Parts>(chain, options)) {}

ChainVerifier::~ChainVerifier() = default;

void ChainVerifier::add_settings(const pb::Chain& chain) {
  parts_->recovery.add_settings(chain);
  parts_->settings_version = chain.version();
}

void ChainVerifier::start(size_t index, const tap::LogStart& start, Nanos offset, Nanos error) {
  parts_->recovery.start(index, start, offset, error);
  parts_->lost_time.start(index, start, offset);
}

void ChainVerifier::add(size_t index, tap::Run&& run, Nanos offset, Nanos error) {
  if (index == 0) parts_->assembler.note_listed(run.count);
  parts_->recovery.add(index, std::move(run), offset, error);
}

void ChainVerifier::add(size_t index, const tap::Lapse& lapse, Nanos offset, Nanos error) {
  if (!parts_->recovery.concerns(index, lapse)) return;
  parts_->recovery.add(index, lapse, offset, error);
  parts_->lost_time.add(index, lapse, offset);
  // What one instance of several adds unseen is extra further down, or has only the record of that time.
  const Layout::Source& source = parts_->layout.sources()[index];
  if (tap::spoils_its_time(lapse) && !(source.has_siblings && tap::is_boundless(lapse)))
    parts_->attribution.doubt_time(lapse.from + offset - error, lapse.to + offset + error, source.id);
}

void ChainVerifier::progress(size_t index, Nanos through, Nanos error) {
  if (!parts_->lost_time.started(index) || through <= kLongAgo) return;
  parts_->recovery.progress(index, through, error);
  const Nanos surely = through == kForever ? kForever : through - error;
  parts_->lost_time.progress(index, surely);
  if (index == 0) parts_->assembler.note_listed_through(surely);
}

void ChainVerifier::write_off(size_t index, Nanos through) {
  parts_->recovery.write_off(index, through);
  parts_->lost_time.write_off(index, through);
}

void ChainVerifier::set_offset(size_t index, Nanos offset) {
  if (parts_->lost_time.started(index)) parts_->recovery.set_offset(index, offset);
}

void ChainVerifier::end_logs() {
  if (!parts_->core) return;
  parts_->logs_end = parts_->recovery.end_logs();
  parts_->assembler.note_listed_through(parts_->logs_end + kStallLimit);
}

bool ChainVerifier::has_ended() const {
  const Parts& parts = *parts_;
  return !parts.core ||
         (parts.logs_end < kForever && parts.recovery.idle() && parts.assembler.rounds().empty() &&
          parts.attribution.idle() && parts.strays.empty());
}

std::vector<ChainVerifier::Question> ChainVerifier::take_questions() {
  std::vector<Question> questions = parts_->recovery.take_questions();
  if (const auto question = parts_->assembler.macs().take_question()) questions.push_back({0, *question});
  return questions;
}

void ChainVerifier::answer(size_t index, tap::Evidence evidence) {
  if (evidence.question.shares) return parts_->assembler.macs().answer(evidence);
  parts_->recovery.answer(index, std::move(evidence));
}

std::vector<Verdict> ChainVerifier::advance(size_t most_bytes, const std::function<bool()>& out_of_time) {
  Parts& parts = *parts_;
  std::vector<Verdict> verdicts;
  parts.unfinished = false;
  if (!parts.core && !parts.begin()) return verdicts;
  for (bool more = true; more && !parts.unfinished;) {
    more = parts.step();
    parts.judge.decide(*parts.core, most_bytes, verdicts);
    parts.unfinished = more && (most_bytes == 0 || out_of_time());
  }
  parts.must_save |= parts.judge.take_news();
  parts.strays.note_complete(parts.complete_through());
  return verdicts;
}

Checkpoint ChainVerifier::checkpoint() {
  Parts& parts = *parts_;
  if (!parts.core) return parts.saved;
  parts.must_save = false;
  const decide::Core& core = *parts.core;
  const Origin origin = parts.assembler.replay_origin(parts.recovery.sent_through());
  const Nanos now = tap::ceil_to(core.now() + parts.strays.wall_offset(), kMillisecond);
  Checkpoint checkpoint{.settings_version = parts.settings_version,
                        .place = parts.recovery.place(core, parts.assembler.life(), origin.run, origin.start),
                        .core = core.save(kCoreBytes),
                        .now = now,
                        .open_since = std::min(parts.judge.mark().last_time, now),
                        .recorded_until = parts.lost_time.recorded_until()};
  if (checkpoint.core.size() > kMostCoreBytes ||
      (parts.recovery.is_renaming() && checkpoint.place.overlap_left == 0))
    checkpoint.core.clear();
  parts.attribution.save(checkpoint, core.now());
  if (checkpoint.blocks.empty() && checkpoint.findings.empty()) checkpoint.now = checkpoint.open_since = 0;
  return checkpoint;
}

bool ChainVerifier::idle() const {
  const Parts& parts = *parts_;
  return parts.core && parts.core->idle() && parts.recovery.idle() && parts.assembler.idle() &&
         parts.attribution.idle() && parts.strays.empty() && parts.lost_time.idle() &&
         parts.recovery.sent_through() > parts.assembler.unknown_until();
}

size_t ChainVerifier::backlog() const { return parts_->recovery.backlog(); }

// The queues have as much again of room to grow.
size_t ChainVerifier::bytes_held() const {
  const Parts& parts = *parts_;
  const size_t untimed = parts.assembler.untimed_packets() * (sizeof(recover::Trace) + sizeof(Block*));
  return parts.recovery.bytes_held() + (parts.core ? parts.core->bytes() : 0) +
         2 * (untimed + open_blocks() * sizeof(Block));
}

void ChainVerifier::note_idle(Nanos until, std::optional<Nanos> wall_offset) {
  const Nanos offset = std::min(parts_->strays.wall_offset(), wall_offset.value_or(kForever));
  if (until > kLongAgo) parts_->judge.note_idle(until - kClockError, offset);
}

uint64_t ChainVerifier::oldest_needed(size_t index) const { return parts_->recovery.oldest_needed(index); }
bool ChainVerifier::must_save_checkpoint() const { return parts_->must_save; }
Nanos ChainVerifier::complete_through() const { return parts_->complete_through(); }
Nanos ChainVerifier::found_at() const { return parts_->found_at; }
bool ChainVerifier::unfinished() const { return parts_->unfinished; }
void ChainVerifier::set_wall_offset(Nanos offset, Nanos error) {
  parts_->strays.set_wall_offset(offset, error);
}
std::optional<Nanos> ChainVerifier::mark_wall_offset() const { return parts_->judge.mark_wall_offset; }
void ChainVerifier::set_mark_wall_offset(std::optional<Nanos> offset) {
  parts_->judge.mark_wall_offset = offset;
}
const Mark& ChainVerifier::mark() const { return parts_->judge.mark(); }
size_t ChainVerifier::open_blocks() const { return parts_->assembler.open_blocks(); }
Feedback ChainVerifier::take_feedback() { return parts_->assembler.macs().take_feedback(); }
std::vector<Explanation> ChainVerifier::take_explanations() { return parts_->judge.take_explanations(); }

}  // namespace cw::verify
