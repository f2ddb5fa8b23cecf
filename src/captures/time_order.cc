#include "captures/time_order.h"

#include <algorithm>
#include <map>

#include "captures/steady_clock.h"
#include "verify/limits.h"

namespace cw::verify {
namespace {

constexpr Nanos kHarmless = SteadyClock::kMaxDisorder;
constexpr size_t kMaxHeldBytes = size_t{1} << 30;
constexpr uint64_t kMaxSamples = 1 << 20;
constexpr Nanos kRepeated = -1;

class SortedReader : public packet::FrameReader {
 public:
  SortedReader(std::unique_ptr<FrameReader> file, std::string name, Nanos disorder)
      : file_(std::move(file)), name_(std::move(name)), disorder_(disorder) {}

  Result<std::optional<packet::CapturedFrame>> next() override {
    while (!ended_ && (held_.empty() || held_.rbegin()->first - held_.begin()->first <= disorder_)) {
      Result<std::optional<packet::CapturedFrame>> read = file_->next();
      if (!read) return read;
      ended_ = !*read;
      // What was cut off may belong among these, so the file is taken to end before them.
      if (ended_ && file_->gaps().cut_off) held_.clear();
      if (ended_) break;
      const packet::CapturedFrame& frame = **read;
      held_.emplace(frame.time, Held{frame, {frame.bytes.begin(), frame.bytes.end()}});
      held_bytes_ += sizeof(Held) + frame.bytes.size();
      if (held_bytes_ > kMaxHeldBytes) {
        return fail(Code::kLimit, "{} is out of time order by more than 1 GiB; sort it with reordercap",
                    name_);
      }
    }
    if (held_.empty()) return std::optional<packet::CapturedFrame>();
    given_ = std::move(held_.extract(held_.begin()).mapped());
    held_bytes_ -= sizeof(Held) + given_.bytes.size();
    given_.frame.bytes = given_.bytes;
    return std::optional(given_.frame);
  }

  packet::CaptureGaps gaps() const override { return file_->gaps(); }

 private:
  struct Held {
    packet::CapturedFrame frame;
    std::vector<uint8_t> bytes;
  };

  std::unique_ptr<FrameReader> file_;
  std::string name_;
  Nanos disorder_;
  std::multimap<Nanos, Held> held_;
  size_t held_bytes_ = 0;
  Held given_;
  bool ended_ = false;
};

struct Sample {
  Nanos captured = 0;
  Nanos sent = 0;  // In the reference.
};

size_t overtaken(const std::vector<Sample>& samples, Nanos by = kHarmless) {
  Nanos latest = 0;
  size_t count = 0;
  for (const Sample& sample : samples) {
    if (sample.sent < latest - by) ++count;
    latest = std::max(latest, sample.sent);
  }
  return count;
}

// Where a file's time falls, its packets go back too if files were joined, and go on if its clock stepped.
bool is_both_joined_and_stepped(const std::vector<Sample>& samples) {
  bool joined = false;
  bool stepped = false;
  for (size_t next = 1; next < samples.size(); ++next) {
    if (samples[next].captured >= samples[next - 1].captured - kHarmless) continue;
    joined |= samples[next].sent < samples[next - 1].sent - kOvertakenLimit / 2;
    // One late packet at a part's end is no step.
    const auto is_further_behind = [&](const Sample& sample) {
      return sample.captured - sample.sent >
             samples[next].captured - samples[next].sent + kOvertakenLimit / 2;
    };
    stepped |=
        std::all_of(&samples[next - std::min<size_t>(next, kHabit)], &samples[next], is_further_behind);
  }
  return joined && stepped;
}

}  // namespace

CaptureInput sorted(const CaptureInput& input, const Survey& survey) {
  return {input.name, [input, disorder = survey.disorder]() -> Result<std::unique_ptr<packet::FrameReader>> {
            Result<std::unique_ptr<packet::FrameReader>> file = input.open();
            if (!file) return file;
            return {std::make_unique<SortedReader>(std::move(*file), input.name, disorder)};
          }};
}

Result<CaptureInput> in_true_order(const CaptureInput& input, const Survey& survey,
                                   const CaptureInput& reference, size_t compared,
                                   const packet::Digester& digester) {
  if (survey.disorder <= kHarmless) return input;
  const uint64_t one_in = survey.frames / kMaxSamples + 1;
  const auto key_of = [&](const packet::CapturedFrame& frame) {
    return Dissected(frame, digester).digest_of_first(compared, digester);
  };
  boost::unordered_flat_map<Digest, Nanos> sent;
  SteadyClock clock;
  Result<packet::CaptureGaps> read = for_each_frame(reference, [&](const packet::CapturedFrame& frame) {
    const Nanos time = clock.read(frame.time);
    if (const Digest key = key_of(frame); key % one_in == 0 && sent.size() < 2 * kMaxSamples) {
      const auto [entry, is_new] = sent.try_emplace(key, time);
      if (!is_new && time - entry->second > kHarmless) entry->second = kRepeated;
    }
  });
  std::vector<Sample> samples;
  if (read) {
    read = for_each_frame(input, [&](const packet::CapturedFrame& frame) {
      const auto found = sent.find(key_of(frame));
      if (found != sent.end() && found->second != kRepeated) samples.push_back({frame.time, found->second});
    });
  }
  if (!read) return read.error();

  std::vector<Sample> by_time = samples;
  std::ranges::stable_sort(by_time, {}, &Sample::captured);
  const bool sorts = overtaken(by_time) < overtaken(samples);
  if (is_both_joined_and_stepped(samples) && overtaken(sorts ? by_time : samples, kOvertakenLimit / 2) != 0) {
    return fail(Code::kInvalid,
                "{} is out of time order, and its clock also steps back, so its true order is unknown; "
                "capture to one file, or verify a part without the step",
                input.name);
  }
  return sorts ? sorted(input, survey) : input;
}

}  // namespace cw::verify
