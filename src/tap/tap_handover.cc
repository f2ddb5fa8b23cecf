// How a tap's logs pass to the node's next process. Each chain's memory goes first, and then the answer to a
// pull that asked for everything.
#include "tap/tap.h"

namespace cw::tap {
namespace {

// Only a retired one has a `through`.
void save(const Log& log, std::optional<Nanos> through, PullAnswer& saved) {
  News& news = saved.news.emplace_back(News{log.key(), log.start_at(log.oldest_run()), {}, through});
  news.start->continues = log.is_seamless();
  for (uint64_t run = log.oldest_run(); run < log.open_run(); ++run) {
    const std::optional<Round>& round = news.runs.emplace_back(log.read_live(run)).manifest.round;
    Evidence& evidence = saved.evidence.emplace_back(log.answer({log.key(), log.id(), run}));
    if (round) evidence.sums = log.answer({log.key(), log.id(), run, 0, /*shares=*/true}).sums;
  }
}

struct SavedLog {
  News* news = nullptr;
  std::span<const Evidence> evidence;  // For each run.

  void restore(Log& log) const {
    if (std::exchange(news->start->continues, false)) log.set_seamless();
    log.continue_from(*news->start);
    PackedPackets packets;
    for (size_t index = 0; Run & run : news->runs) {
      packets.clear();
      if (run.manifest.round) run.manifest.round->shares = evidence[index].sums;
      for (const auto& [sighting, connection, former] : evidence[index++].details) {
        packets.add(sighting, connection);
        if (former) packets.add_former(*former);
      }
      run.sightings.clear();
      log.restore(run, packets, run.contents.value_or(run.sum));
    }
  }
};

// Oldest first.
std::map<LogKey, std::vector<SavedLog>> logs_in(PullAnswer& saved) {
  std::map<LogKey, std::vector<SavedLog>> logs;
  std::span<const Evidence> evidence = saved.evidence;
  for (News& news : saved.news) {
    if (!news.start || news.runs.size() > evidence.size()) return {};
    logs[news.key].push_back({&news, evidence.first(news.runs.size())});
    evidence = evidence.subspan(news.runs.size());
  }
  return logs;
}

}  // namespace

std::string Tap::save_logs(const std::set<ChainId>& chains, Nanos now) {
  tell_shed();
  PullAnswer saved{.boot = logs_.boot(), .now = now};
  LapseLog::Position lapses;
  std::string bytes;
  Writer out(bytes);
  for (const auto& [id, logs] : logs_.by_chain()) {
    if (!chains.contains(id)) continue;
    out.varint(id);
    out.text(save_memory(*find(id)));
    lapses.follow(id);
    for (Log* log : logs) {
      for (const Logs::Retired& earlier : logs_.retired(log->key()))
        save(*earlier.log, earlier.through, saved);
      log->finish();
      save(*log, std::nullopt, saved);
    }
  }
  for (const LogKey key : logs_.left()) {
    if (find(key.chain) != nullptr && !chains.contains(key.chain)) continue;
    lapses.follow(key.chain);
    for (const Logs::Retired& each : logs_.retired(key)) save(*each.log, each.through, saved);
  }
  saved.lapses = logs_.lapses().read(lapses);
  out.varint(0);
  return bytes + encode(saved);
}

std::set<ChainId> Tap::continue_logs(std::string_view saved, const std::set<ChainId>& chains,
                                     Nanos attached) {
  Reader in(saved);
  std::map<ChainId, std::string_view> memories;
  while (const auto id = static_cast<ChainId>(in.varint())) memories[id] = in.text();
  Result<PullAnswer> answer = decode_pull_answer(in.take(in.left()));
  if (!answer) answer = PullAnswer();
  const std::map<LogKey, std::vector<SavedLog>> saved_logs = logs_in(*answer);
  const auto was_saved = [&](const Log* log) {
    const auto found = saved_logs.find(log->key());
    return found != saved_logs.end() && !found->second.back().news->through &&
           found->second.back().news->start->settings_version == log->settings_version();
  };
  std::set<ChainId> whole;
  for (const auto& [id, logs] : logs_.by_chain()) {
    if (chains.contains(id) && std::ranges::all_of(logs, was_saved) &&
        restore_memory(*find(id), memories[id], saved_logs.at(logs.front()->key()).back().news->start->log))
      whole.insert(id);
    for (Log* log : logs) {
      if (whole.contains(id)) {
        for (const SavedLog& each : saved_logs.at(log->key()))
          each.restore(each.news->through ? logs_.add_retired(log->key(), *each.news->through, attached)
                                          : *log);
      } else if (find(id)->in_kernel) {
        add_lapse({Lapse::Kind::kUnwatched, log->key().side, log->start_at(0).since, attached, 0, id});
      }
    }
  }
  // The logs of places that the tap has left. Readers date a log's end by when it was retired.
  std::set<ChainId> continued = whole;
  for (const auto& [key, logs] : saved_logs) {
    if (!logs.back().news->through || (find(key.chain) != nullptr && !whole.contains(key.chain))) continue;
    continued.insert(key.chain);
    for (const SavedLog& each : logs)
      each.restore(logs_.add_retired(key, *each.news->through, *each.news->through));
  }
  if (continued.empty()) return whole;
  logs_.continue_boot(answer->boot, attached);
  for (const Lapse& lapse : answer->lapses) {
    if (lapse.chain == 0 || continued.contains(lapse.chain)) add_lapse(lapse);
  }
  return whole;
}

}  // namespace cw::tap
