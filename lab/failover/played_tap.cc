#include "lab/failover/played_tap.h"

#include "os/clock.h"

namespace cw::lab {

PlayedTap::PlayedTap(const Tape& tape, const Options& options)
    : tape_(tape), zero_(options.zero), logs_(tape.role, tape.seed, options.log_bytes), pulls_(logs_) {}

Result<std::unique_ptr<PlayedTap>> PlayedTap::open(const Tape& tape, const Options& options) {
  std::unique_ptr<PlayedTap> tap(new PlayedTap(tape, options));
  for (const auto& [key, start] : tape.logs) {
    if (tap->logs_.begin(key, start.settings_version, start.since).id() != start.log)
      return fail(Code::kInvalid, "the tape's seed does not give its log ids");
  }
  auto runtime = io::NetRuntime::open(tap->loop_, options.network);
  if (!runtime) return runtime.error();
  tap->runtime_ = std::move(*runtime);
  tap->runtime_->serve(tap::kPull,
                       [self = tap.get()](const std::string& request, const Runtime::Reply& reply) {
                         reply(self->answer(request));
                       });
  tap->play_due();
  tap->thread_ = std::jthread([self = tap.get()] {
    pthread_setname_np(pthread_self(), "played-tap");
    self->loop_.run();
  });
  return tap;
}

Nanos PlayedTap::now() const { return tap::floor_to(io::monotonic_now() - zero_, kMicrosecond); }

void PlayedTap::play_due() {
  const Tape::Frame& frame = tape_.frames[next_frame_];
  if (frame.time <= now()) {
    play(frame);
    lateness_ = std::max(lateness_.load(), now() - frame.time);
    ++next_frame_;
  }
  if (next_frame_ == tape_.frames.size()) {
    through_ = kForever;
    return;
  }
  loop_.after(std::max<Nanos>(0, tape_.frames[next_frame_].time - now()), [this] { play_due(); });
}

void PlayedTap::play(const Tape::Frame& frame) {
  Result<tap::PullAnswer> answer = tap::decode_pull_answer(frame.answer);
  if (!answer) throw std::logic_error(answer.error().message);
  through_ = answer->through;
  auto evidence = answer->evidence.begin();
  for (tap::News& news : answer->news) {
    through_ = std::min(through_, news.through.value_or(kForever));
    for (tap::Run& run : news.runs) {
      auto [question, details, sums] = std::move(*evidence++);
      const std::vector<Sighting> sightings = std::exchange(run.sightings, {});
      tap::PackedPackets packets;
      for (const tap::Detail& detail : details) packets.add(detail.sighting, detail.connection);
      if (details.empty()) {
        for (const Sighting& sighting : sightings) packets.add(sighting, {});
      }
      if (sums.size() > 1) run.manifest.round->shares.assign(sums.begin() + 1, sums.end());
      logs_.find(news.key)->restore(run, packets, sums.empty() ? 0 : sums.front());
    }
  }
}

Result<std::string> PlayedTap::answer(const std::string& request) {
  const Result<tap::Pull> pull = tap::decode_pull(request);
  if (!pull) return pull.error();
  const Nanos time = now();
  const Result<tap::PullAnswer> answer = pulls_.pull(*pull, time, std::min(through_, time));
  if (!answer) return answer.error();
  return tap::encode(*answer);
}

}  // namespace cw::lab
