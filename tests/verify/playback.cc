#include "tests/verify/playback.h"

#include "tap/tagger_settings.h"
#include "verify/chain_verifier.h"

namespace cw::verify::histories {
namespace {

constexpr Nanos kFirstPoll = kStart - 10 * kSecond;
constexpr Nanos kWindDown = 6 * kSecond;
constexpr Nanos kError = kMillisecond;  // The bound on a clock's error that the verifier is given.
constexpr int kMostExchanges = 100;     // In one poll.

pb::Chain chain_of(const Layout& layout) {
  pb::Chain chain = tap::default_chain(kChain, Key{});
  for (size_t hop = 1; hop < layout.hops(); hop += 2) {
    pb::Function& function = *chain.add_functions();
    function.set_name(layout.tap_name(hop));
    function.set_may_drop(layout.policy(hop) == Policy::kMayDrop);
    function.set_may_send(layout.policy(hop) == Policy::kMaySend);
  }
  return chain;
}

// The verifier misplaces neighbouring taps' clocks in opposite ways.
constexpr Nanos error_of(size_t point) {
  return point == 0 ? 0 : ((point + 1) / 2 % 2 == 0 ? 900 : -900) * kMicrosecond;
}

class Owner {
 public:
  Owner(const History& history, const Course& course, const TapLogs& logs)
      : course_(course), logs_(logs), chain_(chain_of(history.layout)) {
    begin({.mark = {.settings_version = chain_.version(), .last_time = kFirstPoll}});
  }

  Playback play(const Replacement& replacement) {
    const Nanos end = std::ranges::max(course_.last_moved) + kWindDown;
    poll();
    for (now_ = kStart; now_ < end; now_ += kPoll) {
      const size_t told = playback_.verdicts.size();
      poll();
      if (!verifier_->idle() || playback_.verdicts.size() > told) playback_.moments.push_back(now_);
      if (now_ == replacement.at) replace(replacement.oldest_checkpoint ? saved_ : verifier_->checkpoint());
    }
    for (const Nanos step : {kWindDown, kWindDown, 60 * kSecond}) {
      now_ += step;
      poll();
    }
    return std::move(playback_);
  }

 private:
  struct Feed {
    LogId log = 0;
    uint64_t run = 0;
    uint64_t released = 0;
    bool started = false;
    std::vector<bool> lapses_read;
  };

  void begin(ChainVerifier::Options options) {
    feeds_.assign(logs_.lives.size(), {.lapses_read = std::vector<bool>(course_.lapses.size())});
    for (size_t point = 0; point < options.checkpoint.place.points.size(); ++point) {
      feeds_[point].log = options.checkpoint.place.points[point].log;
      feeds_[point].released = feeds_[point].run = options.checkpoint.place.points[point].run;
    }
    options.began = now_;
    options.called_complete = kLongAgo;  // There are no readers.
    questions_.clear();
    verifier_ = std::make_unique<ChainVerifier>(chain_, options);
  }

  void replace(const Checkpoint& checkpoint) {
    begin({.mark = *decode_mark(encode(verifier_->mark())),
           .checkpoint = *decode_checkpoint(encode(checkpoint))});
  }

  // The log for which the point's tap answers now, if it does.
  const Life* life_of(size_t point) const {
    for (const auto& [place, lapse, victim] : course_.lapses) {
      if (place == point && lapse.kind == tap::Lapse::Kind::kStall && now_ >= lapse.from && now_ < lapse.to)
        return nullptr;
    }
    for (const Life& life : logs_.lives[point]) {
      if (now_ > life.since && now_ <= life.until) return &life;
    }
    return nullptr;
  }

  void pull(size_t point, const Life& life) {
    Feed& feed = feeds_[point];
    const Nanos clock = clock_of(point);
    const Nanos offset = error_of(point) - clock;
    if (feed.log != life.log) feed = {.log = life.log, .lapses_read = feed.lapses_read};
    if (!std::exchange(feed.started, true)) {
      const Nanos born = std::max(life.since, kFirstPoll - kSecond) + clock;
      const Nanos since = feed.run > 0 ? life.runs.at(feed.run - 1).details.back().sighting.time : born;
      verifier_->start(point, {life.log, chain_.version(), feed.run, since}, offset, kError);
    }
    for (; feed.run < life.runs.size() && life.runs[feed.run].ready <= now_; ++feed.run) {
      verifier_->add(point, tap::Run(life.runs[feed.run].run), offset, kError);
    }
    Nanos through = now_;
    if (feed.run < life.runs.size())
      through = std::min(through, life.runs[feed.run].run.first - clock - kMicrosecond);
    for (size_t index = 0; index < course_.lapses.size(); ++index) {
      auto [place, lapse, victim] = course_.lapses[index];
      if (place != point || feed.lapses_read[index]) continue;
      if (lapse.to > now_) {
        through = std::min(through, lapse.from - kMicrosecond);
        continue;
      }
      feed.lapses_read[index] = true;
      lapse.from += clock;
      lapse.to += clock;
      verifier_->add(point, lapse, offset, kError);
    }
    verifier_->progress(point, through + error_of(point), kError);
  }

  tap::Evidence answer(const Life& life, const ChainVerifier::Question& asked) const {
    const tap::Question& question = asked.question;
    tap::Evidence evidence{.question = question};
    if (question.log != life.log || question.run < feeds_[asked.source].released) return evidence;
    if (question.sums == 0) evidence.details = life.runs.at(question.run).details;
    for (size_t i = 0; i < question.sums; ++i)
      evidence.sums.push_back(life.runs.at(question.run + i).digests);
    return evidence;
  }

  // Returns whether any was answered.
  bool answer_questions() {
    std::ranges::copy(verifier_->take_questions(), std::back_inserter(questions_));
    return 0 < std::erase_if(questions_, [&](const ChainVerifier::Question& asked) {
             const Life* life = life_of(asked.source);
             if (life != nullptr) verifier_->answer(asked.source, answer(*life, asked));
             return life != nullptr;
           });
  }

  void poll() {
    for (size_t point = 0; point < feeds_.size(); ++point) {
      if (const Life* life = life_of(point)) pull(point, *life);
    }
    for (int exchange = 0; exchange < kMostExchanges; ++exchange) {
      std::ranges::move(verifier_->advance(), std::back_inserter(playback_.verdicts));
      const bool new_log = marked_log_ != verifier_->mark().log;
      marked_log_ = verifier_->mark().log;
      if (new_log || verifier_->must_save_checkpoint()) saved_ = verifier_->checkpoint();
      if (!answer_questions()) return;
    }
    throw std::runtime_error("the verifier does not stop asking");
  }

  const Course& course_;
  const TapLogs& logs_;
  pb::Chain chain_;
  Nanos now_ = kFirstPoll;
  std::vector<Feed> feeds_;
  std::unique_ptr<ChainVerifier> verifier_;
  std::vector<ChainVerifier::Question> questions_;
  LogId marked_log_ = 0;
  Checkpoint saved_;  // The last that had to be.
  Playback playback_;
};

}  // namespace

Playback play(const History& history, const Course& course, const TapLogs& logs,
              const Replacement& replacement) {
  return Owner(history, course, logs).play(replacement);
}

}  // namespace cw::verify::histories
