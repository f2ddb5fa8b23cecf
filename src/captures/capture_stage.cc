#include "captures/capture_stage.h"

#include "captures/steady_clock.h"
#include "verify/limits.h"

namespace cw::verify {
namespace {

// How much earlier than the aligner's time a run can put a packet: by its offset, and by rounding.
constexpr Nanos kSlack = Aligner::kTolerance + 2 * kMillisecond;

constexpr Nanos kMaxBusyGap = 100 * kMillisecond;
constexpr size_t kMaxHeldRuns = 1024;

}  // namespace

CaptureStage::CaptureStage(ChainVerifier& verifier, Doubts& doubts, size_t point, tap::Role role,
                           const Capture& file, PacketSource capture, std::function<Nanos()> extend,
                           bool by_markers, Announce announce)
    : Stage(verifier, doubts, point, role, std::move(announce)),
      name_(file.name),
      gaps_(file.gaps),
      aligner_(std::move(capture), std::move(extend), by_markers) {
  verifier_.start(point_, log_.start_at(0), 0);
  excuse_missed(0, SteadyClock::kLatest, file.gaps.lost);
}

void CaptureStage::add(Landmark landmark) {
  if (covered_ != kForever) aligner_.add(landmark);
}

Status CaptureStage::step() {
  while (const std::optional<Aligner::Placed> placed = aligner_.next()) {
    const size_t held_before = held_.size();
    log(*placed);
    if (held_.size() == held_before) continue;
    covered_ = placed->time;
    while (held_.size() > kMaxHeldRuns || busy_time_ - held_.front().closed_at > kOvertakenLimit)
      send_oldest_run();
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
  // A stall that was told for the packets before it would excuse this one too. Left out, it is a drop.
  const bool too_late = placed.held && *placed.due <= excused_until_;
  if (placed.packet.doubtful || too_late) doubts_.add(placed.packet, placed.time);
  if (placed.packet.only_doubt || too_late) return;
  for (const Watch& watch : watches_) watch(&placed);
  excuse_missed(last_ ? last_->time : 0, placed.time, placed.packet.lost_before);
  // Each of the frames that the capture missed at some time may have held as many packets as this.
  if (const uint32_t merged = placed.packet.most_merged; merged > most_merged_)
    excuse_missed(0, SteadyClock::kLatest, gaps_.lost * (merged - std::exchange(most_merged_, merged)));
  if (last_) busy_time_ += std::min(clock - last_->packet.clock, kMaxBusyGap);
  const bool moved = std::abs(clock + offset_ - placed.time) > Aligner::kTolerance;
  if (moved) log_.close();
  log_.add(digested.at(clock), digested.connection);
  log_ties(placed.packet);
  if (const uint32_t untied = placed.packet.untied; untied > 0)
    verifier_.add(point_, {.from = placed.time, .to = placed.time, .packets = untied}, 0);
  hold_closed_run();
  if (moved) offset_ = placed.time - clock;
  last_ = placed;

  if (placed.due) excuse_if_just_overtaken(placed);
  if (!placed.due || placed.by_marker) announce_({digested.digest, placed.time});
  for (const Landmark& skip : placed.skips) announce_(skip);
}

void CaptureStage::log_ties(const CapturedPacket& packet) {
  using enum packet::TieKind;
  if (packet.tie != kSame && (packet.tie != kPiece || packet.unfinished.empty()))
    log_.tie({packet.tie, packet.lacks});
  for (const Digest whole : packet.unfinished) log_.tie({.kind = kPiece, .rest = {.digest = whole}});
}

// When a stalled path drains, or traffic is sparse, a moment's reordering spans seconds of the timeline.
// The verifier is told that this was a stall, so that it waits.
void CaptureStage::excuse_if_just_overtaken(const Aligner::Placed& placed) {
  const Nanos due = *placed.due;
  if (placed.held || placed.time - due < kOvertakenLimit - kClockError || due < sent_through_ - kSlack)
    return;
  if (!excuse_) excuse_ = {.kind = tap::Lapse::Kind::kStall, .from = due};
  excuse_->from = std::min(excuse_->from, due);
  excuse_->to = excused_until_ = placed.time;
}

void CaptureStage::excuse_missed(Nanos from, Nanos to, uint64_t packets) {
  if (packets == 0) return;
  // A packet that a function's capture missed has gone on, and later captures hold it.
  const auto kind =
      logs_.role() == tap::Role::kExit ? tap::Lapse::Kind::kOverflow : tap::Lapse::Kind::kUnlogged;
  verifier_.add(point_, {.kind = kind, .from = from, .to = to, .packets = packets}, 0);
}

void CaptureStage::hold_closed_run() {
  if (runs_sent_ + held_.size() < log_.open_run()) held_.push_back({offset_, last_->time, busy_time_});
}

void CaptureStage::send_oldest_run() {
  if (excuse_) verifier_.add(point_, *std::exchange(excuse_, std::nullopt), 0);
  verifier_.add(point_, log_.read(runs_sent_++), held_.front().offset);
  sent_through_ = held_.front().last_time;
  verifier_.progress(point_, sent_through_ - kSlack);
  held_.pop_front();
}

}  // namespace cw::verify
