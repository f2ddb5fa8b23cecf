#include "tap/pull_service.h"

#include <algorithm>

namespace cw::tap {
namespace {

constexpr uint64_t kRunsFreedAtOnce = 64;

// A full answer may go on by this much for each log, which nearly always lets each have its turn.
constexpr size_t kWeightPerLog = 4 * kMaxRunPackets;

Status check_limits(const Pull& pull) {
  if (pull.questions.size() > kMaxQuestions) {
    return fail(Code::kLimit, "{} questions in one pull; the limit is {}", pull.questions.size(),
                kMaxQuestions);
  }
  size_t sums = 0;
  for (const Question& question : pull.questions) sums += question.sums;
  if (sums > kMaxSums) return fail(Code::kLimit, "{} sums in one pull; the limit is {}", sums, kMaxSums);
  return {};
}

}  // namespace

// The run that uses up the room is sent whole, and ties can make it a large one.
size_t most_weight(const Pull& pull, size_t logs) {
  size_t weight = kAnswerWeight + 2 * kMaxListed + (logs + 1) * (kWeightPerLog + LapseLog::kMaxLapses + 1);
  for (const Question& question : pull.questions)
    weight += 1 + (question.shares ? kMaxListed : std::max(question.sums, kMaxRunPackets));
  return weight;
}

PullService::PullService(Logs& logs, size_t answer_weight)
    : logs_(logs),
      answer_weight_(answer_weight),
      sessions_(kMaxSessions, kSessionLife, [this](const Session& ended) {
        for (const auto& [key, cursor] : ended.cursors) forget(cursor);
      }) {
  logs_.listen([this](LogKey key) {
    const auto readers = readers_.find(number_of(key));
    if (readers == readers_.end()) return;
    for (Cursor* cursor : readers->second) mark_dirty(*cursor);
  });
}

PullService::~PullService() { logs_.listen(nullptr); }

Result<PullAnswer> PullService::pull(const Pull& pull, Nanos now, Nanos through, const Meanwhile& meanwhile) {
  if (const Status within = check_limits(pull); !within) return within.error();
  Session* const admitted = sessions_.take_turn(pull.session, pull.sequence, pull.sequence + 1, now);
  if (admitted == nullptr)
    return fail(Code::kConflict, "pull {} is out of turn, or the tap does not know its session",
                pull.sequence);
  Session& session = *admitted;
  session.id = pull.session;
  if (pull.placing && !session.placing) session.placing = std::make_shared<Placing>();
  if (pull.placing) *session.placing = *pull.placing;

  for (const LogKey& key : pull.unsubscribe) unsubscribe(session, key);
  for (const Subscribe& subscription : pull.subscribe) {
    meanwhile();
    subscribe(session, subscription);
  }
  if (session.cursors.size() > kMaxSubscriptions) {
    sessions_.end(pull.session);
    return fail(Code::kLimit, "a session may subscribe to {} logs at most", kMaxSubscriptions);
  }

  PullAnswer answer{.boot = logs_.boot(), .now = now};
  for (const Question& question : pull.questions) {
    meanwhile();
    const Log* log = logs_.find(question.key, question.log);
    answer.evidence.push_back(log != nullptr ? log->answer(question) : Evidence{.question = question});
  }
  for (const Release& release : pull.release) {
    Log* log = logs_.find(release.key, release.log);
    if (log == nullptr) continue;
    if (session.placing) placings_[release.key.chain] = session.placing;
    if (release.run > 0) logs_.forget_before(release.key, release.log);
    for (const uint64_t end = std::min(release.run, log->open_run()); log->oldest_run() < end; meanwhile()) {
      log->release(std::min(end, log->oldest_run() + kRunsFreedAtOnce));
    }
  }
  if (pull.questions_only) return answer;

  answer.through = through;
  gather_news(take_dirty(session, pull.only), session.cursors.size(), answer, meanwhile);
  // Last, since the news may show the gaps that the tap itself made meanwhile.
  answer.lapses = logs_.lapses().read(session.lapse_position);
  return answer;
}

void PullService::subscribe(Session& session, const Subscribe& subscription) {
  const auto [entry, is_new] = session.cursors.try_emplace(subscription.key);
  Cursor& cursor = entry->second;
  cursor = {.session = &session,
            .key = subscription.key,
            .log = subscription.log,
            .run = subscription.run,
            .dirty = cursor.dirty,
            .tallying = subscription.tallying};
  const std::span<const Logs::Retired> retired = logs_.retired(cursor.key);
  const auto first = std::ranges::find_if(retired, [&](const Logs::Retired& each) {
    return each.log->settings_version() >= subscription.settings_version;
  });
  if (first != retired.end() && cursor.run != Subscribe::kNextRun &&
      logs_.find(cursor.key, cursor.log) == nullptr) {
    cursor.log = first->log->id();
    cursor.run = 0;
  }
  if (is_new) {
    readers_[number_of(cursor.key)].push_back(&cursor);
    session.lapse_position.follow(cursor.key.chain);
  }
  mark_dirty(cursor);
}

void PullService::unsubscribe(Session& session, LogKey key) {
  const auto found = session.cursors.find(key);
  if (found == session.cursors.end()) return;
  if (found->second.dirty) std::erase(session.dirty, &found->second);
  forget(found->second);
  session.cursors.erase(found);
  session.lapse_position.unfollow(key.chain);
}

void PullService::forget(const Cursor& cursor) {
  const auto entry = readers_.find(number_of(cursor.key));
  auto& readers = entry->second;
  readers.erase(std::ranges::find(readers, &cursor));
  if (readers.empty()) readers_.erase(entry);
}

void PullService::mark_dirty(Cursor& cursor) {
  if (!std::exchange(cursor.dirty, true)) cursor.session->dirty.push_back(&cursor);
}

std::vector<PullService::Cursor*> PullService::take_dirty(Session& session,
                                                          const std::vector<ChainId>& only) {
  const auto wanted = std::ranges::partition(session.dirty, [&](const Cursor* cursor) {
    return !only.empty() && !std::ranges::binary_search(only, cursor->key.chain);
  });
  std::vector<Cursor*> taken(wanted.begin(), wanted.end());
  session.dirty.erase(wanted.begin(), wanted.end());
  std::ranges::sort(taken, {}, &Cursor::key);
  return taken;
}

void PullService::gather_news(const std::vector<Cursor*>& dirty, size_t logs, PullAnswer& answer,
                              const Meanwhile& meanwhile) {
  std::vector<Reading> readings;
  readings.reserve(dirty.size());
  const size_t reserve = logs * kWeightPerLog;
  size_t room = answer_weight_ + reserve;
  for (Cursor* cursor : dirty) {
    if (cursor->key.side == Side::kIn) meanwhile();  // Not between a witness's sides, which should mirror.
    readings.emplace_back(begin_reading(*cursor, answer)).read_run(room);
  }

  // Every log has had one run. The rest go in turns, so a flood crowds out no chain.
  std::vector<Reading*> waiting;
  for (Reading& reading : readings) {
    if (reading.can_read()) waiting.push_back(&reading);
  }
  while (!waiting.empty() && room > reserve) {
    meanwhile();
    for (Reading* reading : waiting) reading->read_run(room);
    std::erase_if(waiting, [](const Reading* reading) { return !reading->can_read(); });
  }

  for (Reading& reading : readings) {
    answer.more |= reading.before_unread != kForever || reading.is_retired;
    reading.cursor->has_had_end |= reading.is_retired && reading.before_unread == kForever;
    News& news = reading.news;
    const Nanos complete = std::min(reading.before_held, reading.before_unread);
    if (complete != kForever) mark_dirty(*reading.cursor);
    if (complete < answer.through) news.through = complete;
    if (news.start || !news.runs.empty() || !news.tallies.empty() || news.through)
      answer.news.push_back(std::move(news));
  }
}

// Takes a cursor that has had all of a retired log on to the next. Returns its log, if that is retired.
const Logs::Retired* PullService::follow_retired(Cursor& cursor) {
  const std::span<const Logs::Retired> retired = logs_.retired(cursor.key);
  auto found =
      std::ranges::find(retired, cursor.log, [](const Logs::Retired& each) { return each.log->id(); });
  if (found == retired.end() || cursor.run == Subscribe::kNextRun) return nullptr;
  if (!cursor.started || cursor.run != found->log->open_run()) return &*found;
  const Logs::Retired* ended = &*found;
  const bool is_last = ++found == retired.end();
  const Log* next = is_last ? logs_.find(cursor.key) : found->log.get();
  // Only a log that goes on from this one shows how far it was complete.
  if (!cursor.has_had_end && (next == nullptr || !next->is_seamless())) return ended;
  cursor.follows_end = true;
  if (next == nullptr) return nullptr;
  cursor.log = next->id();
  cursor.run = 0;
  cursor.started = cursor.has_had_end = false;
  return is_last ? nullptr : &*found;
}

PullService::Reading PullService::begin_reading(Cursor& cursor, const PullAnswer& answer) {
  const Logs::Retired* retired = follow_retired(cursor);
  Log* log = retired != nullptr ? retired->log.get() : logs_.find(cursor.key);
  Reading reading{
      .cursor = &cursor, .log = log, .news = {.key = cursor.key}, .is_retired = retired != nullptr};
  if (log != nullptr) {
    log->set_reader(cursor.session->id);
    reading.before_held = retired != nullptr ? retired->through : log->seal(answer.through);
  }
  cursor.dirty = false;
  const bool follows_end = std::exchange(cursor.follows_end, false);
  if (log == nullptr) {
    // A reader that had the log must not take the chain for an idle one.
    if (std::exchange(cursor.started, false))
      reading.news.start = LogStart{
          .since = follows_end ? logs_.retired(cursor.key).back().until - Logs::kRetiredLife : answer.now,
          .follows_end = follows_end};
    return reading;
  }
  reading.end_run = log->open_run();
  const bool in_log =
      cursor.log == log->id() && cursor.run >= log->oldest_run() && cursor.run <= log->open_run();
  if (!in_log) {
    cursor.log = log->id();
    cursor.run = cursor.run == Subscribe::kNextRun ? log->open_run() : log->oldest_run();
  }
  const bool has_other_instances =
      std::exchange(cursor.instances_version, log->instances_version()) != log->instances_version();
  if (!in_log || !cursor.started || has_other_instances) reading.news.start = log->start_at(cursor.run);
  if (reading.news.start) reading.news.start->placing = hand_on_placing(cursor);
  if (follows_end && in_log) {
    reading.news.start->follows_end = true;
    reading.news.start->continues = log->is_seamless();
  } else if (reading.news.start && cursor.tallying) {
    reading.news.start->since = log->quiet_since(cursor.run);  // A count must excuse all that came before.
  }
  cursor.started = true;
  return reading;
}

// A new reader takes the last one's place only by a release, since it may fail before it has looked.
std::optional<Placing> PullService::hand_on_placing(const Cursor& cursor) {
  const std::shared_ptr<Placing>& own = cursor.session->placing;
  if (!own) return std::nullopt;
  std::shared_ptr<const Placing>& last = placings_[cursor.key.chain];
  if (!last || last->reader == own->reader) last = own;
  return *last;
}

// A log may overrun its cursor while the answer is made. The next answer then starts it again.
bool PullService::Reading::can_read() const {
  return cursor->run < end_run && cursor->run >= log->oldest_run() &&
         (!cursor->tallying || tallied < cursor->tallying->most);
}

void PullService::Reading::read_run(size_t& room) {
  if (!can_read()) return;
  if (room > 0) {
    room -=
        std::min(room, cursor->tallying
                           ? news.tallies.emplace_back(log->tally(cursor->run++, *cursor->tallying)).weight()
                           : weight_of(news.runs.emplace_back(log->read_live(cursor->run++))));
    if (cursor->tallying) tallied += news.tallies.back().names.size();
  }
  before_unread = cursor->run < end_run ? log->first_time(cursor->run) - kMicrosecond : kForever;
}

}  // namespace cw::tap
