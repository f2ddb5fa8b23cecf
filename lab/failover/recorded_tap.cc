#include "lab/failover/recorded_tap.h"

namespace cw::lab {

RecordedTap::RecordedTap(tap::Role role, const std::string& node, uint64_t seed)
    : node_(node), tap_(tap::Tap::make({role, node, seed}, *this)), tape_{.role = role, .seed = seed} {
  tap_->set_wall_offset(kTapeWallOffset);
}

// Each chain is pulled as it is added, so that the tape lists the logs in the order that they began.
Status RecordedTap::add_chain(const pb::Chain& chain, bool keep_details) {
  if (Status set = tap_->set_chain(chain, 0); !set) return set;
  if (keep_details) detailed_.insert(chain.id());
  const uint8_t function = tap::find_place(chain, tape_.role, node_).value_or(tap::Place{}).function;
  next_pull_.subscribe.push_back({{chain.id(), function, tap::Side::kIn}});
  if (tape_.role == tap::Role::kWitness)
    next_pull_.subscribe.push_back({{chain.id(), function, tap::Side::kOut}});

  const Result<tap::PullAnswer> answer = exchange(0);
  if (!answer) return answer.error();
  for (const tap::News& news : answer->news) {
    if (!news.start) continue;
    tape_.logs.emplace_back(news.key, *news.start);
    cursors_[news.key] = {news.key, news.start->log};
  }
  return {};
}

Datagrams RecordedTap::handle(tap::Side side, const Datagrams& datagrams, Nanos arrived, Nanos now) {
  std::vector<tap::Arrival> arrivals(datagrams.size());
  for (size_t index = 0; index < arrivals.size(); ++index) arrivals[index] = {datagrams[index], arrived};
  tap_->handle(side, arrivals, now);
  return std::exchange(sent_, {});
}

void RecordedTap::send(Route /*route*/, uint64_t /*order*/, Bytes datagram) { sent_.add(datagram); }

Result<tap::PullAnswer> RecordedTap::exchange(Nanos now) {
  const tap::Pull pull = std::exchange(next_pull_, {.sequence = next_pull_.sequence + 1});
  return tap_->pull(pull, now, now);
}

// A tagger's `sums` are the run's, and then any shares of its round.
Result<tap::Evidence> RecordedTap::evidence_for(const tap::Subscribe& run, Nanos now) {
  if (detailed_.contains(run.key.chain)) next_pull_.questions.push_back({run.key, run.log, run.run});
  const bool tagger = tape_.role == tap::Role::kTagger;
  if (tagger) next_pull_.questions.push_back({run.key, run.log, run.run, 1});
  if (tagger) next_pull_.questions.push_back({run.key, run.log, run.run, 0, true});
  if (next_pull_.questions.empty()) return tap::Evidence{};
  next_pull_.questions_only = true;
  Result<tap::PullAnswer> answer = exchange(now);
  if (!answer) return answer.error();
  tap::Evidence all{.details = std::move(answer->evidence.front().details)};
  for (const tap::Evidence& each : answer->evidence)
    std::ranges::copy(each.sums, std::back_inserter(all.sums));
  return all;
}

Status RecordedTap::pull(Nanos now) {
  for (bool more = true; more;) {
    Result<tap::PullAnswer> answer = exchange(now);
    if (!answer) return answer.error();
    std::vector<tap::Release> releases;
    for (const tap::News& news : answer->news) {
      tap::Subscribe& cursor = cursors_.at(news.key);
      for (size_t left = news.runs.size(); left > 0; --left, ++cursor.run) {
        Result<tap::Evidence> evidence = evidence_for(cursor, now);
        if (!evidence) return evidence.error();
        answer->evidence.push_back(std::move(*evidence));
      }
      releases.push_back(cursor);
    }
    next_pull_.release = std::move(releases);
    tape_.frames.push_back({now, tap::encode(*answer)});
    tape_.frames.back().answer.shrink_to_fit();
    more = answer->more;
  }
  return {};
}

}  // namespace cw::lab
