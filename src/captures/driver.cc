#include "captures/driver.h"

#include <algorithm>
#include <memory>

#include "base/permissions.h"
#include "captures/capture_stage.h"
#include "captures/steady_clock.h"
#include "captures/tagger_stage.h"
#include "captures/watches.h"

namespace cw::verify {
namespace {

CaptureStage::Nat nat_at(size_t point, const pb::Chain& chain) {
  const int function = static_cast<int>(point - 1) / 2;
  if (function == chain.functions_size() || (permissions_of(chain.functions(function)) & kRewrites) == 0)
    return CaptureStage::Nat::kNone;
  return point % 2 == 1 ? CaptureStage::Nat::kBefore : CaptureStage::Nat::kAfter;
}

class Driver {
 public:
  explicit Driver(const Recording& recording);

  Status run(const std::function<void(const Verdict&)>& emit);

 private:
  template <typename T>
  std::optional<T> read(const Stream<T>& stream);
  std::optional<tap::Run> read_run(const Recording& recording);
  PacketSource steady(const Stream<CapturedPacket>& stream);
  Stage::Context context_of(size_t point);
  Stage& slowest(size_t points) const;
  Nanos extend(size_t points);
  void add_watches(const Recording& recording);
  void decide(const std::function<void(const Verdict&)>& emit);

  ChainVerifier verifier_;
  Doubts doubts_;
  Lookalikes lookalikes_;
  FirstLinkWatch first_link_{doubts_};
  std::deque<FunctionWatch> functions_;
  std::unique_ptr<TaggerStage> tagger_;
  std::vector<std::unique_ptr<CaptureStage>> captures_;
  std::vector<Stage*> stages_;  // By point.
  Status status_;               // The first error. After it, every input reads as ended.
};

// The mark says that no other log came before this one, whatever its id.
Driver::Driver(const Recording& recording)
    : verifier_(recording.chain,
                {.bounds_of = [this](size_t point, uint64_t run) { return stages_[point]->bounds_of(run); },
                 .on_sent =
                     [this, &recording](const recover::SentRun& run) {
                       if (status_ && recording.envelopes && !recording.envelopes->recovered(run, doubts_))
                         status_ = fail(Code::kInvalid,
                                        "the manifest is damaged: a round has other envelopes than packets");
                     },
                 .mark = {.log = recording.log, .settings_version = Stage::kSettingsVersion}}) {
  tagger_ = std::make_unique<TaggerStage>(
      context_of(0), first_link_, recording.log, [this, &recording] { return read_run(recording); },
      recording.entry ? steady(recording.entry) : nullptr);
  stages_.push_back(tagger_.get());
  for (const Capture& capture : recording.captures) {
    const size_t point = stages_.size();
    const tap::Role role = point == recording.captures.size() ? tap::Role::kExit : tap::Role::kWitness;
    captures_.push_back(std::make_unique<CaptureStage>(
        context_of(point), role, nat_at(point, recording.chain), capture, steady(capture.packets),
        [this, point] { return extend(point); }, point == 1 && !recording.entry));
    stages_.push_back(captures_.back().get());
  }
  add_watches(recording);
  // If none is too many in all, one that seems so may only have changed places with another run's last.
  if (const Capture& first = recording.captures.front(); !recording.entry)
    doubts_.lack_entries(Layout(recording.chain).hop_name(0), !first.times_unsure && !first.has_no_surplus);
}

void Driver::add_watches(const Recording& recording) {
  if (!recording.entry) captures_.front()->watch(std::bind_front(&FirstLinkWatch::arrived, &first_link_));
  // A manifest's times are from before the holds.
  if (!recording.entry) captures_.front()->note_longest_hold(recording.chain.max_delay_us() * kMicrosecond);
  if (recording.envelopes)
    captures_.front()->watch(std::bind_front(&EnvelopeCheck::arrived, recording.envelopes));
  size_t in = 0;
  for (const pb::Function& function : recording.chain.functions()) {
    if (function.may_drop()) {
      FunctionWatch& watch = functions_.emplace_back(doubts_, function, recording.captures[in].missed_some);
      captures_[in]->watch(std::bind_front(&FunctionWatch::entered, &watch));
      captures_[in + 1]->note_policy_drops();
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

std::optional<tap::Run> Driver::read_run(const Recording& recording) {
  std::optional<ManifestRun> next = read(recording.manifest);
  if (!next) return std::nullopt;
  if (recording.envelopes && ends_round(next->run.manifest))
    recording.envelopes->listed(std::move(next->envelopes));
  return std::move(next->run);
}

PacketSource Driver::steady(const Stream<CapturedPacket>& stream) {
  return [this, &stream, clock = SteadyClock()]() mutable {
    std::optional<CapturedPacket> packet = read(stream);
    if (packet) packet->clock = clock.read(packet->clock);
    return packet;
  };
}

Stage::Context Driver::context_of(size_t point) {
  const auto announce = [this, point](Landmark landmark) {
    for (const auto& later : std::span(captures_).subspan(point)) later->add(landmark);
  };
  const auto pass_on = [this, point](const Passage& passage) {
    if (point < captures_.size()) captures_[point]->enter(passage);
  };
  return {verifier_, doubts_, lookalikes_, point, announce, pass_on};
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

void Driver::decide(const std::function<void(const Verdict&)>& emit) {
  std::vector<ChainVerifier::Question> questions;
  do {
    for (Verdict& verdict : verifier_.advance()) {
      if (!status_) return;
      // In files, a way of capturing may be why a packet has no tie.
      if (verdict.reason == Reason::kUncheckedChange) verdict.reason = Reason::kNotCaptured;
      doubts_.apply(verdict);
      emit(verdict);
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
    decide(emit);
    if (covered != kLongAgo) lookalikes_.forget_before(covered - kLateLimit);
  }
  return status_;
}

}  // namespace

Status verify_recording(const Recording& recording, const std::function<void(const Verdict&)>& emit) {
  return Driver(recording).run(emit);
}

}  // namespace cw::verify
