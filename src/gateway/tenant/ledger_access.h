#pragma once

#include <deque>

#include "control/directory.h"
#include "gateway/tenant/params.h"
#include "gateway/tenant/work_shares.h"
#include "ledger/leader_watch.h"
#include "raft/group_client.h"

namespace cw::node::tenant {

// A chain as a request holds it, since pointers into the directory do not last.
struct ChainRef : QualifiedId {
  uint32_t group = 0;
  std::string name;
};

// Whose share of a group a read uses. Streams have their own, so that they cannot crowd out requests.
struct Share {
  std::string tenant;
  bool streams = false;

  bool is_operator() const { return tenant.empty(); }
  auto operator<=>(const Share&) const = default;
};

// Reads from the ledger groups' leaders. Each share has a few reads of a group under way and a queue behind
// them, so however much one tenant asks for, another's read waits for at most those few.
class LedgerAccess {
 public:
  // `asked_at` is when the read left, on the runtime's clock. Ages in the answer count from no earlier.
  template <typename Answer>
  using Done = std::function<void(Result<Answer> answer, Nanos asked_at)>;

  LedgerAccess(Runtime& runtime, const control::Directory& directory, std::function<Nanos()> synced_at,
               WorkShares& work)
      : runtime_(runtime),
        directory_(directory),
        synced_at_(std::move(synced_at)),
        work_(work),
        groups_(runtime) {
    runtime_.after(0, [this] { keep_watching(); });
  }

  Runtime& runtime() const { return runtime_; }
  const control::Directory& directory() const { return directory_; }

  // When the directory was last known to be current.
  Nanos synced_at() const { return synced_at_(); }

  // The group to ask about a chain, or 0 while it waits for one.
  uint32_t group_of(const pb::ChainRecord& record) const;

  // Gives a query the clocks by which its period is placed.
  void stamp(auto& query) const {
    query.set_now(runtime_.now());
    query.set_wall(runtime_.wall());
  }

  // `done` runs later. Fails with kLimit if the share's queue is full, and as allows() does. If a leader
  // is too new to know a chain's age, a request's read is repeated for a moment, and so is not called behind.
  template <typename Answer, typename Query>
  void read(const Share& share, uint32_t group, Method method, const Query& query, Done<Answer> done,
            int repeats = kMostRepeats) {
    if constexpr (requires { query.watch(); }) {
      if (!share.streams && repeats > 0) {
        done = [=, this, again = query, done = std::move(done)](Result<Answer> answer,
                                                                Nanos asked_at) mutable {
          if (!answer || !was_too_early(group, *answer)) return done(std::move(answer), asked_at);
          runtime_.after(kRepeatAfter, [=, this]() mutable {
            if constexpr (requires { again.now(); }) stamp(again);
            read<Answer>(share, group, method, again, done, repeats - 1);
          });
        };
      }
    }
    submit({share, group},
           {method, encode(group, query), parsing<Answer>(group, share.tenant, std::move(done))});
  }

  // For reads that the gateway makes on behalf of all tenants.
  template <typename Answer, typename Query>
  void read_now(uint32_t group, Method method, const Query& query, Done<Answer> done) {
    send(group, {method, encode(group, query), parsing<Answer>(group, std::nullopt, std::move(done))});
  }

  // A poll's ages are worked out from its session, and must then pass through this. Other answers' have.
  ledger::Age checked(uint32_t group, ledger::Age age, const pb::PollAnswer& answer, Nanos asked_at) const {
    return watches_.at(group).checked(age, answer.watch(), asked_at);
  }

  // The moment up to which a chain's verdicts are complete, from the age in an answer.
  Nanos complete_at(ChainId chain, ledger::Age age, Nanos asked_at) const;

  // Fails with kUnavailable if a group has said that one of the tokens which the directory has for that
  // tenant is withdrawn.
  Status allows(const std::string& tenant) const;

  // Runs when a group says so of any, before its answer is used.
  std::function<void()> on_withdrawal;

  // Asks every group which tokens are withdrawn. checked_at() is when it last did so, and at least half
  // answered.
  void check_tokens();
  Nanos checked_at() const { return checked_at_; }

  bool has_room(const Share& share, uint32_t group) const;

 private:
  static constexpr int kMostRepeats = 8;
  static constexpr Nanos kRepeatAfter = 100 * kMillisecond;

  using LaneId = std::pair<Share, uint32_t>;
  struct Read {
    Method method = 0;
    std::string query;
    Done<std::string> done;
  };
  struct Lane {
    size_t under_way = 0;
    std::deque<Read> waiting;
  };

  template <typename Query>
  std::string encode(uint32_t group, Query query) {
    // An acknowledgement has that of its request instead.
    if constexpr (requires { query.revision(); }) query.set_revision(directory_.revision());
    if constexpr (requires { query.watch(); }) *query.mutable_watch() = watches_[group].question();
    return query.SerializeAsString();
  }

  // Replaces each age of an answer by what `change` makes of it.
  template <typename Answer>
  static void change_ages(Answer& answer, const auto& change) {
    if constexpr (std::is_same_v<Answer, pb::SummaryList>) {
      for (auto& summary : *answer.mutable_chains()) change_ages(summary, change);
    } else if constexpr (std::is_same_v<Answer, pb::IncidentList>) {
      for (ledger::Age& age : *answer.mutable_ages()) age = change(age);
    } else if constexpr (!std::is_same_v<Answer, pb::PollAnswer>) {
      answer.set_age(change(answer.age()));
    }
  }

  bool was_too_early(uint32_t group, auto& answer) const {
    bool lacks_age = false;
    change_ages(answer, [&](ledger::Age age) {
      lacks_age |= age == ledger::kUnknownAge;
      return age;
    });
    return lacks_age && watches_.at(group).was_too_early(answer.watch());
  }

  void check_ages(uint32_t group, auto& answer, Nanos asked_at) {
    ledger::LeaderWatch& watch = watches_[group];
    if (watch.take(answer.watch(), asked_at, runtime_.now())) read_clock(group);
    change_ages(answer, [&](ledger::Age age) { return watch.checked(age, answer.watch(), asked_at); });
  }

  template <typename Answer>
  Done<std::string> parsing(uint32_t group, std::optional<std::string> tenant, Done<Answer> done) {
    return [=, this, tenant = std::move(tenant), done = std::move(done)](const Result<std::string>& bytes,
                                                                         Nanos asked_at) {
      Result<Answer> answer = bytes ? parse_message<Answer>(*bytes) : bytes.error();
      if constexpr (requires { answer->withdrawn(); }) {
        if (answer) learn(answer->withdrawn());
      }
      if constexpr (requires { answer->watch(); }) {
        if (answer) check_ages(group, *answer, asked_at);
      }
      if (const Status allowed = tenant ? allows(*tenant) : Status(); !allowed) answer = allowed.error();
      done(std::move(answer), asked_at);
    };
  }

  void keep_watching();
  void read_clock(uint32_t group);
  void learn(const google::protobuf::Map<std::string, uint64_t>& withdrawn);
  void submit(const LaneId& id, Read read);
  void start_next(const LaneId& id);
  void send(uint32_t group, Read read);
  void refuse(Read read, Error error);

  Runtime& runtime_;
  const control::Directory& directory_;
  const std::function<Nanos()> synced_at_;
  WorkShares& work_;
  raft::GroupClient groups_;
  std::map<uint32_t, uint64_t> group_revisions_;  // As `groups_` knows them.
  std::map<LaneId, Lane> lanes_;
  std::map<uint32_t, ledger::LeaderWatch> watches_;
  std::map<std::string, uint64_t> withdrawn_;  // As in ledger::Withdrawals.
  Nanos checked_at_ = kLongAgo;
};

}  // namespace cw::node::tenant
