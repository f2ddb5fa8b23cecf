#include "gateway/tenant/ledger_access.h"

#include "control/protocol.h"
#include "gateway/tenant/limits.h"

namespace cw::node::tenant {
namespace {

constexpr Nanos kReadTimeout = 1500 * kMillisecond;
constexpr Nanos kWatchEvery = kSecond;

}  // namespace

// One that ended before it had a group has an empty list, which is what any group gives for it.
uint32_t LedgerAccess::group_of(const pb::ChainRecord& record) const {
  if (record.group() != 0 || !record.retired()) return record.group();
  const auto first = directory_.groups().upper_bound(0);
  return first == directory_.groups().end() ? 0 : first->first;
}

// No verifier vouches for a retired chain, but it is retired only once its list is whole. Its name may have
// gone to another chain since, so an answer about it is as current as the directory.
Nanos LedgerAccess::complete_at(ChainId chain, ledger::Age age, Nanos asked_at) const {
  if (age == ledger::kUnknownAge || age * kMillisecond > ledger::kBehindAfter / 2) {
    const pb::ChainRecord* record = directory_.find_chain(chain);
    if (record != nullptr && record->retired()) return std::min(asked_at, synced_at());
  }
  return ledger::moment_of(age, asked_at);
}

Status LedgerAccess::allows(const std::string& tenant) const {
  const auto found = withdrawn_.find(tenant);
  if (found == withdrawn_.end() || found->second <= directory_.revision()) return {};
  return fail(
      Code::kUnavailable,
      "one of this account's tokens was withdrawn, and this gateway has yet to hear which; try another");
}

void LedgerAccess::learn(const google::protobuf::Map<std::string, uint64_t>& withdrawn) {
  bool is_news = false;
  for (const auto& [tenant, revision] : withdrawn) {
    uint64_t& known = withdrawn_[tenant];
    is_news |= revision > known;
    known = std::max(known, revision);
  }
  if (is_news && on_withdrawal) on_withdrawal();
}

// Any half of the groups has one that knows of a withdrawal which most have heard of.
void LedgerAccess::check_tokens() {
  const size_t groups = directory_.groups().size() - directory_.groups().count(0);
  const auto answers = std::make_shared<size_t>(0);
  for (const auto& [id, group] : directory_.groups()) {
    read_now<pb::SummaryList>(id, ledger::kReadSummaries, pb::SummaryQuery(),
                              [this, groups, answers, asked_at = runtime_.now()](const auto& answer, Nanos) {
                                if (answer && 2 * ++*answers >= groups)
                                  checked_at_ = std::max(checked_at_, asked_at);
                              });
  }
}

// So that a request finds its group's leader watched already.
void LedgerAccess::keep_watching() {
  for (const auto& [id, group] : directory_.groups()) {
    if (id != 0 && watches_[id].heard_at() < runtime_.now() - kWatchEvery / 2) read_clock(id);
  }
  runtime_.after(kWatchEvery - runtime_.now() % kPollEvery, [this] { keep_watching(); });
}

void LedgerAccess::read_clock(uint32_t group) {
  read_now<pb::SummaryList>(group, ledger::kReadSummaries, pb::SummaryQuery(), [](const auto&, Nanos) {});
}

bool LedgerAccess::has_room(const Share& share, uint32_t group) const {
  const auto lane = lanes_.find({share, group});
  return lane == lanes_.end() || lane->second.waiting.size() < kReadsWaiting;
}

void LedgerAccess::submit(const LaneId& id, Read read) {
  if (!has_room(id.first, id.second)) {
    return refuse(
        std::move(read),
        fail(Code::kLimit, "too many of this tenant's reads are waiting; the limit is {}", kReadsWaiting));
  }
  lanes_[id].waiting.push_back(std::move(read));
  start_next(id);
}

void LedgerAccess::start_next(const LaneId& id) {
  Lane& lane = lanes_.at(id);
  if (lane.under_way == kReadsAtOnce || lane.waiting.empty()) return;
  Read read = std::move(lane.waiting.front());
  lane.waiting.pop_front();
  ++lane.under_way;
  read.done = [this, id, &lane, done = std::move(read.done)](Result<std::string> answer, Nanos asked_at) {
    --lane.under_way;
    if (answer && !id.first.streams) work_.charge(id.first.tenant, std::ssize(*answer) * kWorkPerLedgerByte);
    // The queue would otherwise take a timeout for each of its reads.
    if (!answer && answer.error().code == Code::kUnavailable) {
      for (Read& waiting : std::exchange(lane.waiting, {})) refuse(std::move(waiting), answer.error());
    }
    start_next(id);
    if (lane.under_way == 0) lanes_.erase(id);
    done(std::move(answer), asked_at);
  };
  send(id.second, std::move(read));
}

void LedgerAccess::send(uint32_t group, Read read) {
  const auto known = directory_.groups().find(group);
  if ((group == 0 && read.method != control::kAudit && read.method != control::kChanges) ||
      known == directory_.groups().end()) {
    return refuse(std::move(read), fail(Code::kUnavailable, "the chain has no place in the ledger yet"));
  }
  const auto [revision, is_new] = group_revisions_.try_emplace(group);
  if (std::exchange(revision->second, known->second.revision()) != known->second.revision() || is_new) {
    groups_.set_members(group, directory_.group_addresses(group));
  }
  groups_.call(group, read.method, std::move(read.query),
               [done = std::move(read.done), asked_at = runtime_.now()](Result<std::string> answer) {
                 // The cause names the cluster's nodes, which are none of a tenant's business.
                 if (!answer && answer.error().code == Code::kUnavailable) {
                   answer = fail(Code::kUnavailable, "the ledger does not answer; try again");
                 }
                 done(std::move(answer), asked_at);
               },
               {.timeout = kReadTimeout});
}

void LedgerAccess::refuse(Read read, Error error) {
  runtime_.after(
      0, [this, done = std::move(read.done), error = std::move(error)] { done(error, runtime_.now()); });
}

}  // namespace cw::node::tenant
