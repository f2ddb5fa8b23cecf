#include "captures/driver.h"

#include <algorithm>
#include <memory>

#include "captures/capture_stage.h"
#include "captures/steady_clock.h"
#include "captures/tagger_stage.h"
#include "captures/watches.h"

namespace cw::verify {
namespace {

class Driver {
 public:
  explicit Driver(const Recording& recording);

  Status run(const std::function<void(const Verdict&)>& emit);

 private:
  template <typename T>
  std::optional<T> read(const Stream<T>& stream);
  PacketSource steady(const Stream<CapturedPacket>& stream);
  Stage::Announce announce_after(size_t point);
  Stage& slowest(size_t points) const;
  Nanos extend(size_t points);
  void add_watches(const Recording& recording);
  void decide();

  ChainVerifier verifier_;
  Doubts doubts_;
  CopyGate gate_;
  FirstLinkWatch first_link_{doubts_, gate_.census()};
  std::deque<FunctionWatch> functions_;
  std::unique_ptr<TaggerStage> tagger_;
  std::vector<std::unique_ptr<CaptureStage>> captures_;
  std::vector<Stage*> stages_;  // By point.
  Status status_;               // The first error. After it, every input reads as ended.
};

// The mark says that no other log came before this one, whatever its id.
Driver::Driver(const Recording& recording)
    : verifier_(recording.chain,
                {.mark = {.log = recording.log, .settings_version = Stage::kSettingsVersion}}),
      gate_(recording.chain, recording.entry != nullptr) {
  tagger_ = std::make_unique<TaggerStage>(
      verifier_, doubts_, gate_, first_link_, recording.log,
      [this, &recording] { return read(recording.manifest); },
      recording.entry ? steady(recording.entry) : nullptr, announce_after(0));
  stages_.push_back(tagger_.get());
  for (const Capture& capture : recording.captures) {
    const size_t point = stages_.size();
    const tap::Role role = point == recording.captures.size() ? tap::Role::kExit : tap::Role::kWitness;
    captures_.push_back(std::make_unique<CaptureStage>(
        verifier_, doubts_, point, role, capture, steady(capture.packets),
        [this, point] { return extend(point); }, point == 1 && !recording.entry, announce_after(point)));
    captures_.back()->watch([this, point](const Aligner::Placed* placed) {
      if (placed != nullptr) gate_.census().arrived(point, *placed);
    });
    stages_.push_back(captures_.back().get());
  }
  add_watches(recording);
  // Its packets may be placed where the tagger sent none.
  if (recording.captures.front().times_unsure)
    verifier_.add(0, {.kind = tap::Lapse::Kind::kUnlogged, .to = SteadyClock::kLatest, .packets = UINT32_MAX},
                  0);
}

void Driver::add_watches(const Recording& recording) {
  if (!recording.entry) captures_.front()->watch(std::bind_front(&FirstLinkWatch::arrived, &first_link_));
  size_t in = 0;
  for (const pb::Function& function : recording.chain.functions()) {
    if (function.may_drop()) {
      FunctionWatch& watch = functions_.emplace_back(doubts_, function, recording.captures[in].missed_some);
      captures_[in]->watch(std::bind_front(&FunctionWatch::entered, &watch));
      captures_[in + 1]->watch(std::bind_front(&FunctionWatch::left, &watch));
    }
    in += 2;
  }
}

template <typename T>
std::optional<T> Driver::read(const Stream<T>& stream) {
  if (!status_) return std::nullopt;
  Result<std::optional<T>> record = stream();
  if (record) return std::move(*record);
  status_ = record.error();
  return std::nullopt;
}

PacketSource Driver::steady(const Stream<CapturedPacket>& stream) {
  return [this, &stream, clock = SteadyClock()]() mutable {
    std::optional<CapturedPacket> packet = read(stream);
    if (packet) packet->clock = clock.read(packet->clock);
    return packet;
  };
}

Stage::Announce Driver::announce_after(size_t point) {
  return [this, point](Landmark landmark) {
    for (const auto& later : std::span(captures_).subspan(point)) later->add(landmark);
  };
}

Stage& Driver::slowest(size_t points) const {
  return **std::ranges::min_element(std::span(stages_).first(points), {}, &Stage::covered);
}

// Steps the slowest of the first `points` stages, and returns how far they all are.
Nanos Driver::extend(size_t points) {
  if (Stage& stage = slowest(points); stage.covered() != kForever) {
    Status stepped = stage.step();
    if (status_) status_ = std::move(stepped);
  }
  return status_ ? slowest(points).covered() : kForever;
}

void Driver::decide() {
  std::vector<ChainVerifier::Question> questions;
  do {
    for (Verdict& verdict : verifier_.advance()) {
      doubts_.apply(verdict);
      gate_.hold(std::move(verdict));
    }
    questions = verifier_.take_questions();
    for (const auto& [point, question] : questions) stages_[point]->answer(question);
  } while (!questions.empty());
  for (Stage* stage : stages_) stage->release();
}

Status Driver::run(const std::function<void(const Verdict&)>& emit) {
  for (Nanos covered = kLongAgo; covered != kForever;) {
    covered = extend(stages_.size());
    if (!status_) break;
    decide();
    gate_.census().advance(covered);
    gate_.release(emit);
  }
  if (!status_) gate_.release_those_without_copies(emit);
  return status_;
}

}  // namespace

Status verify_recording(const Recording& recording, const std::function<void(const Verdict&)>& emit) {
  return Driver(recording).run(emit);
}

}  // namespace cw::verify
