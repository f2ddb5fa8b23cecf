#include "verify/captures/capture_stage.h"

namespace cw::verify {
namespace {

// How much earlier than the aligner's time a run can put a packet: by its offset, and by rounding.
constexpr Nanos kSlack = Aligner::kTolerance + 2 * kMillisecond;

}  // namespace

CaptureStage::CaptureStage(ChainVerifier& verifier, size_t point, tap::Role role, std::string name,
                           PacketSource capture, std::function<Nanos()> extend, Announce announce)
    : Stage(verifier, point, role, std::move(announce)),
      name_(std::move(name)),
      aligner_(std::move(capture), std::move(extend)) {
  verifier_.start(point_, log_.start_at(0), 0);
}

void CaptureStage::add(Landmark landmark) {
  if (covered_ != kForever) aligner_.add(landmark);
}

Status CaptureStage::step() {
  while (const std::optional<Aligner::Placed> placed = aligner_.next()) {
    const uint64_t sent_before = runs_sent_;
    log(*placed);
    if (runs_sent_ == sent_before) continue;
    covered_ = placed->time;
    verifier_.progress(point_, covered_ - kSlack);
    return {};
  }
  if (aligner_.unrelated()) {
    return fail(Code::kInvalid,
                "{} begins with no packet in common with the captures before it, within {} packets", name_,
                Aligner::kMaxReach);
  }
  log_.close();
  send_closed_run();
  end_input();
  return {};
}

void CaptureStage::log(const Aligner::Placed& placed) {
  const auto& [digested, clock] = placed.packet;
  const bool moved = std::abs(clock + offset_ - placed.time) > Aligner::kTolerance;
  if (moved) log_.close();
  log_.add(digested.at(clock), digested.connection);
  send_closed_run();
  if (moved) offset_ = placed.time - clock;
  if (!placed.known) announce_({digested.digest, placed.time});
}

void CaptureStage::send_closed_run() {
  if (runs_sent_ == log_.open_run()) return;
  verifier_.add(point_, log_.read(runs_sent_++), offset_);
  offsets_.push_back(offset_);
  while (offsets_.size() > runs_sent_ - log_.oldest_run()) offsets_.pop_front();
}

void CaptureStage::answer(const tap::Question& question) {
  const uint64_t index = question.run - (runs_sent_ - offsets_.size());
  verifier_.answer(point_, log_.answer(question), index < offsets_.size() ? offsets_[index] : offset_);
}

}  // namespace cw::verify
