#include "captures/capture_stage.h"

#include "captures/steady_clock.h"
#include "verify/limits.h"

namespace cw::verify {
namespace {

constexpr Nanos kMaxBusyGap = 100 * kMillisecond;
constexpr size_t kMaxHeldRuns = 1024;

}  // namespace

CaptureStage::CaptureStage(Context context, tap::Role role, Nat nat, const Capture& file,
                           PacketSource capture, std::function<Nanos()> extend, bool by_markers)
    : Stage(std::move(context), role),
      name_(file.name),
      nat_(nat),
      gaps_(file.gaps),
      aligner_(std::move(capture), std::move(extend), lookalikes_, by_markers, nat == Nat::kAfter) {
  if (by_markers && file.has_tagged_count) aligner_.note_equal_totals();
  verifier_.start(point_, log_.start_at(0), 0, 0);
  excuse_missed(0, SteadyClock::kLatest, file.gaps.lost);
}

void CaptureStage::add(Landmark landmark) {
  if (covered_ != kForever) aligner_.add(landmark);
}

void CaptureStage::enter(const Passage& passage) {
  if (covered_ != kForever) aligner_.enter(passage);
}

Status CaptureStage::step() {
  while (std::optional<Aligner::Placed> placed = aligner_.next()) {
    if (CapturedPacket& packet = placed->packet; packet.may_be_lookalike) {
      if (!lookalikes_.are_several(packet.fixed_contents)) packet.fixed_contents = 0;
      packet.doubtful |= packet.fixed_contents != 0;
    }
    const size_t held_before = held_.size();
    log(*placed);
    if (held_.size() == held_before) continue;
    covered_ = placed->bounds.lo;
    while (held_.size() > kMaxHeldRuns || busy_time_ - held_.front() > kOvertakenLimit) send_oldest_run();
    return {};
  }
  if (aligner_.unrelated()) {
    return fail(Code::kInvalid, "{} and the captures before it share none of their first {} packets", name_,
                Aligner::kMaxReach);
  }
  for (const Watch& watch : watches_) watch(nullptr);
  log_.close();
  hold_closed_run();
  while (!held_.empty()) send_oldest_run();
  // What a file that was cut off would have held next is unknown, as when a tap is down.
  if (gaps_.cut_off)
    verifier_.start(
        point_, {.log = ~log_.id(), .settings_version = kSettingsVersion, .since = SteadyClock::kLatest}, 0);
  end_input();
  return {};
}

void CaptureStage::log(const Aligner::Placed& placed) {
  const packet::Digested& digested = placed.packet.digested;
  const Nanos clock = placed.packet.clock;
  // The bounds that were lowered for the packets before it would excuse this one too. Left out, it is a drop.
  const bool too_late = placed.held && *placed.due <= excused_until_;
  doubts_.note_piece(placed.packet);
  if (placed.packet.doubtful || too_late) doubts_.add(placed);
  if (placed.unsure) doubts_.add(placed, Reason::kIdenticalCopies);
  if (placed.slipped_since)
    doubts_.add({Reason::kIdenticalCopies}, *placed.slipped_since, placed.time + kOvertakenLimit);
  if (placed.packet.only_doubt || too_late) return;
  for (const Watch& watch : watches_) watch(&placed);
  excuse_missed(last_ ? last_->bounds.lo : 0, placed.bounds.hi, placed.packet.lost_before);
  // Each of the frames that the capture missed at some time may have held as many packets as this.
  if (const uint32_t merged = placed.packet.most_merged; merged > most_merged_)
    excuse_missed(0, SteadyClock::kLatest, gaps_.lost * (merged - std::exchange(most_merged_, merged)));
  if (last_) busy_time_ += std::min(clock - last_->packet.clock, kMaxBusyGap);
  if (last_ && placed.bounds.lo - last_->bounds.lo > tap::kMaxRunTime) log_.close();
  if (!placed.due || placed.by_marker)
    lookalikes_.add(digested.digest, placed.packet.fixed_contents, placed.time);
  log_.add(digested.at(clock), digested.connection);
  note_passage({digested.digest, digested.tag, placed.bounds, placed.time, clock});
  log_ties(placed.packet);
  if (const uint32_t untied = placed.packet.untied; untied > 0)
    verifier_.add(point_,
                  {.kind = tap::Lapse::Kind::kUnchecked,
                   .from = placed.bounds.lo,
                   .to = placed.bounds.hi + kOvertakenLimit,
                   .packets = untied},
                  0);
  hold_closed_run();
  last_ = placed;

  if (placed.due) excuse_if_just_overtaken(placed);
  if (!placed.due || placed.by_marker) announce_({lookalikes_.family_of(digested.digest), placed.time});
}

void CaptureStage::log_ties(const CapturedPacket& packet) {
  using enum packet::TieKind;
  const auto family_of = [&](Digest digest) {
    const Digest family = lookalikes_.family_of(digest);
    return nat_ == Nat::kNone || family == digest ? 0 : family;
  };
  const Digest family = family_of(packet.digested.digest);
  if (family != 0 || (packet.tie != kSame && (packet.tie != kPiece || packet.unfinished.empty())))
    log_.tie({.kind = packet.tie, .lacks = packet.lacks, .family = family});
  else if (packet.lacks != 0)
    log_.tie({.kind = kUnknown, .lacks = packet.lacks});  // Only a hint, which must not cost it a family.
  for (const Digest whole : packet.unfinished)
    log_.tie({.kind = kPiece, .rest = {.digest = whole}, .family = family_of(whole)});
}

// When a stalled path drains, or traffic is sparse, a moment's reordering spans seconds of the timeline.
// So the capture is not known to have come any further until then.
void CaptureStage::excuse_if_just_overtaken(const Aligner::Placed& placed) {
  const Nanos due = *placed.due;
  if (placed.held || placed.bounds.lo - due < kOvertakenLimit - kClockError || due < sent_through_) return;
  lower_bounds_to(due);
  excused_until_ = placed.bounds.lo;
}

void CaptureStage::excuse_missed(Nanos from, Nanos to, uint64_t packets) {
  if (packets == 0) return;
  // A packet that a function's capture missed has gone on, and later captures hold it.
  const auto kind =
      logs_.role() == tap::Role::kExit ? tap::Lapse::Kind::kOverflow : tap::Lapse::Kind::kUnlogged;
  verifier_.add(point_, {.kind = kind, .from = from, .to = to, .packets = packets}, 0);
}

void CaptureStage::hold_closed_run() {
  if (runs_sent_ + held_.size() < log_.open_run()) held_.push_back(busy_time_);
}

void CaptureStage::send_oldest_run() {
  const std::span<const Bounds> bounds = bounds_of(runs_sent_);
  tap::Run run = log_.read(runs_sent_++);
  // The run's own times are placed so as to span those of its packets.
  const Nanos error = std::max<Nanos>(bounds.back().hi - bounds.front().lo - (run.last - run.first), 0) / 2;
  const Nanos offset = bounds.front().lo - run.first + error;
  sent_through_ = bounds.back().lo;
  verifier_.add(point_, std::move(run), offset, error);
  verifier_.progress(point_, sent_through_ - 1, 0);
  held_.pop_front();
}

}  // namespace cw::verify
