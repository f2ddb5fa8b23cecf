#include "ledger/poll.h"

#include "ledger/reads.h"

namespace cw::ledger {
namespace {

// A poll leaves out the chains with much news, so that they cannot hold up the rest. Their followers read for
// themselves, within their tenant's share.
constexpr uint64_t kPollVerdicts = 16'384;
constexpr uint64_t kPollVerdictsPerChain = 2'048;
constexpr uint64_t kFewVerdicts = 8;  // Sent even so.
constexpr size_t kPollBytes = 4 << 20;

// A chain that its verifier calls on time stays so here until the next report.
constexpr Age kLateAge = 1000;
constexpr Nanos kLeastProgress = 5 * kMillisecond;  // Less is the rounding of reports.

// The moment of a chain that is new to its session, so that it is listed whatever its age.
constexpr Nanos kUnsaid = kLongAgo - kSecond;

bool is_late(Age age) { return age == kUnknownAge || age > kLateAge; }

class AnswerWriter {
 public:
  AnswerWriter(const Machine& machine, Nanos now, Nanos since) : machine_(machine), since_(since) {
    answer_.set_now(now);
  }

  Status add(ChainId id, Watch& watch) {
    const ChainList& chain = machine_.chain(id);
    const Age age = machine_.age(chain, answer_.now(), since_);
    if (!is_late(age)) answer_.set_on_time_age(std::max(answer_.on_time_age(), age));
    const bool said_on_time = watch.complete_at == Watch::kOnTime;
    const bool holds =
        is_late(age) ? !said_on_time && moment_of(age, answer_.now()) < watch.complete_at + kLeastProgress
                     : said_on_time;
    if (holds && watch.next == chain.next_sequence()) return {};

    answer_.add_steps(uint64_t{id - std::exchange(last_id_, id)} * 2 + (is_late(age) ? 1 : 0));
    answer_.add_next_sequences(chain.next_sequence());
    answer_.add_ages(age);
    const uint64_t from = watch.next;
    watch.hear(answer_, answer_.steps_size() - 1);
    return from < watch.next ? add_slice(id, from, watch.next - from) : Status();
  }

  pb::PollAnswer take() { return std::move(answer_); }

 private:
  Status add_slice(ChainId id, uint64_t from, uint64_t news) {
    if (news > kFewVerdicts && (news > kPollVerdictsPerChain || sent_ + news > kPollVerdicts)) return {};
    if (bytes_ >= kPollBytes) return {};
    sent_ += news;
    pb::VerdictQuery read;
    read.set_chain(id);
    read.set_from(from);
    read.set_limit(news);
    auto slice = read_verdicts(machine_, read, answer_.now());
    if (!slice) return slice.error();
    bytes_ += slice->page().size();
    slice->clear_oldest_sequence();
    slice->clear_next_sequence();
    slice->clear_age();
    slice->clear_wall();
    if (std::cmp_equal(slice->to() - slice->from(), slice->sequences_size())) slice->clear_sequences();
    *answer_.add_slices() = std::move(*slice);
    return {};
  }

  const Machine& machine_;
  const Nanos since_;
  pb::PollAnswer answer_;
  ChainId last_id_ = 0;
  uint64_t sent_ = 0;
  size_t bytes_ = 0;
};

}  // namespace

void Watch::hear(const pb::PollAnswer& answer, int index) {
  next = answer.next_sequences(index);
  complete_at = answer.steps(index) % 2 == 1 ? moment_of(answer.ages(index), answer.now()) : kOnTime;
}

Age Watch::age(const pb::PollAnswer& answer) const {
  return complete_at == kOnTime ? answer.on_time_age() : age_of(complete_at, answer.now());
}

Result<pb::PollAnswer> PollSessions::answer(const Machine& machine, const pb::PollQuery& query, Nanos now) {
  if (query.session() == 0 || query.chains_size() != query.from_size())
    return fail(Code::kInvalid, "malformed poll");
  // A repeated poll may have opened the session on two leaders, and only one's answer was taken. So each poll
  // names the time of the answer that it follows, where a count would fit both.
  std::map<ChainId, Watch>* chains = sessions_.take_turn(query.session(), query.previous(), now, now);
  if (chains == nullptr) {
    pb::PollAnswer lost;
    lost.set_lost(true);
    return lost;
  }
  for (const ChainId id : query.dropped()) chains->erase(id);
  for (int i = 0; i < query.chains_size(); ++i) (*chains)[query.chains(i)] = {query.from(i), kUnsaid};

  AnswerWriter writer(machine, now, machine.watched_since(query));
  for (auto at = chains->lower_bound(query.first_chain()); at != chains->end(); ++at) {
    if (query.end_chain() != 0 && at->first >= query.end_chain()) break;
    if (Status added = writer.add(at->first, at->second); !added) return added.error();
  }
  return writer.take();
}

}  // namespace cw::ledger
