// How a Recovery takes in what the taps say, and what its caller knows of their logs.
#include "tap/witness.h"
#include "verify/recover/recovery.h"

namespace cw::recover {
namespace {

// A witness may date a packet's entry this much after its exit, if the two came on different cores.
constexpr Nanos kSidesApart = 2 * kMillisecond;

}  // namespace

// The exit's point is odd too.
Nanos Recovery::error_at(const Source& source, Nanos error) const {
  return error + (source.id.point % 2 == 1 && source.id.point < sources_.back().id.point ? kSidesApart : 0);
}

bool Recovery::start(size_t index, const tap::LogStart& given, Nanos offset, Nanos error) {
  Source& source = sources_[index];
  PointLog& log = source.log;
  tap::LogStart start = given;
  start.continues |= note_stay(source, start, PointLog::Life{start, offset}.since(), error);
  log.start(start, offset, error);
  const PointLog::Life& life = log.lives().back();
  const pb::Chain& settings = *version_of(life).settings;
  if (start.log != kUnknownLog) grants_.note_log(start.settings_version, life.since());

  Renamer::Keys keys{.own = version_of(life).key, .since = life.since()};
  for (const Version& earlier : versions_) {
    if (earlier.settings->key() == settings.former_key()) keys.former = earlier.key;
  }
  const bool has_same_key = !source.keys.empty() && source.keys.back().own == keys.own;
  source.keys.push_back(has_same_key ? source.keys.back() : keys);
  if (log.lives().size() == 1) return false;

  const PointLog::Life& last = log.lives()[log.lives().size() - 2];
  const bool forgot = last.start.log != start.log && lets_out_unknown_[source.id.point];
  const Bounds between{life.after, std::max(life.after, life.since_at_most())};
  if (!start.continues) {
    gaps_.add_blind(source.id, between, Reason::kTapBlind, forgot);
  } else if (source.function >= 0 && source.id.point % 2 == 0 &&
             !tap::Witness::keeps_ties(permissions_of(version_of(last).settings->functions(source.function)),
                                       permissions_of(settings.functions(source.function)))) {
    const Bounds change{std::max(between.lo, life.since() - error), between.hi};
    gaps_.add_untied(source.id, change, decide::Gap::kUnbounded, true);
    const decide::Source entry = source.above.front()->id;
    if (lets_out_unknown_[entry.point]) gaps_.add_forgetting(entry, change.hi, Reason::kSettingsChanged);
  }
  return start.continues;
}

void Recovery::add(size_t index, tap::Run&& run, Nanos offset, Nanos error) {
  addressing_.add(run.sightings, offset);
  port_doubts_.learn(sources_[index].id, run.headers, run.last + offset);
  sources_[index].log.add(std::move(run), offset, error_at(sources_[index], error));
}

bool Recovery::add(size_t index, const tap::Lapse& lapse, Nanos offset, Nanos error) {
  if (!gaps_.concerns(sources_[index].id, lapse)) return false;
  if (add_port_doubt(sources_[index].id, lapse, {lapse.from + offset - error, lapse.to + offset + error}))
    return true;
  add_to_all(index, lapse, offset, error);
  return false;
}

void Recovery::add_to_all(size_t index, const tap::Lapse& lapse, Nanos offset, Nanos error) {
  if (lapse.kind == tap::Lapse::Kind::kStall) {
    const Bounds time{lapse.from + offset - error, lapse.to + offset + error};
    if (time.hi - time.lo > Answers::kLongestStall) marked_.add_stall(time);
    return sources_[index].log.stalls.add(time.lo, time.hi);
  }
  if (lapse.kind == tap::Lapse::Kind::kSendFailed && lapse.packets == 0 &&
      sources_[index].id.point == sources_.back().id.point)
    return unread_ports_.add_unread(sources_[index].id.instance, lapse.port,
                                    {lapse.from + offset - error, lapse.to + offset + error});
  if (lapse.kind == tap::Lapse::Kind::kElsewhere)
    return addressing_.add(sources_[index].id, lapse.from + offset - error, lapse.to + offset + error);
  if (lapse.kind == tap::Lapse::Kind::kCongested)
    return queue_losses_.add(sources_[index].id, lapse, offset, error);
  if (lapse.kind == tap::Lapse::Kind::kRemoved)
    sources_[index].removed_at = std::min(sources_[index].removed_at, lapse.from + offset - error);
  gaps_.add(sources_[index].id, lapse, offset, error);
}

void Recovery::progress(size_t index, Nanos through, Nanos error) {
  sources_[index].log.progress(through, error_at(sources_[index], error));
}

void Recovery::set_offset(size_t index, Nanos offset) { sources_[index].log.set_offset(offset); }

void Recovery::outdate(Nanos from, Nanos now) {
  constexpr Nanos kLongerThanAnyWait = 24 * 3600 * kSecond;
  path_ends_ = from - 2 * Change::kHeardWithin;
  for (const Source& source : sources_)
    gaps_.add_blind(source.id, {from, now + kLongerThanAnyWait}, Reason::kSettingsChanged);
}

// Its packets may have passed sooner than they seem to, so they may also seem to be missing below.
void Recovery::doubt(size_t index, Nanos until) {
  gaps_.add_blind(sources_[index].id, {kLongAgo, until});
  gaps_.add_unsent(sources_[index].id, {kLongAgo, until}, Reason::kTapBlind);
}

// The gaps last until every packet that was logged is past its limit, so the core says all that it can.
Bounds Recovery::end_logs(Nanos now) {
  Bounds ends{kForever, kLongAgo};
  for (const Source& source : sources_) {
    const PointLog& log = source.log;
    ends.lo = std::min(ends.lo, log.through());
    ends.hi = std::max({ends.hi, source.left_at.value_or(log.through()), source.latest,
                        log.runs().empty() ? kLongAgo : log.runs().back().bounds().hi});
  }
  if (ends.hi <= kLongAgo) return ends;
  has_ended_ = true;
  const Nanos until = ends.hi + kSeam;
  for (Source& source : sources_) {
    if (source.left_at) continue;
    if (source.log.lives().empty()) write_off(index_of(source), ends.hi);
    // A tap of 0.7.0 says that a retired log is complete only as far as it was last pulled.
    const Nanos last_run =
        source.log.runs().empty() ? source.latest - kSecond : source.log.runs().back().bounds().lo;
    gaps_.add_blind(source.id, {std::max(source.log.through(), last_run), until + kSeam},
                    Reason::kSettingsChanged);
    source.log.progress(until + source.log.error(), source.log.error());
  }
  return {ends.lo, std::min(ends.hi, now)};
}

std::vector<Recovery::Question> Recovery::take_questions() {
  std::vector<Question> questions;
  for (size_t index = 0; index < sources_.size(); ++index) {
    for (const tap::Question& question : sources_[index].log.take_questions())
      questions.push_back({index, question});
  }
  return questions;
}

void Recovery::answer(size_t index, tap::Evidence evidence) {
  Source& source = sources_[index];
  if (!source.log.answer(evidence) && evidence.question.sums == 0) source.given.answer(evidence, source.log);
}

}  // namespace cw::recover
