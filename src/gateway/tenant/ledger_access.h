#pragma once

#include <deque>

#include "control/directory.h"
#include "gateway/tenant/params.h"
#include "gateway/tenant/work_shares.h"
#include "ledger/protocol.h"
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
        groups_(runtime) {}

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

  // `done` runs later. Fails with kLimit if the share's queue is full, and as allows() does.
  template <typename Answer, typename Query>
  void read(const Share& share, uint32_t group, Method method, const Query& query, Done<Answer> done) {
    submit({share, group}, {method, with_revision(query), parsing<Answer>(share.tenant, std::move(done))});
  }

  // For reads that the gateway makes on behalf of all tenants.
  template <typename Answer, typename Query>
  void read_now(uint32_t group, Method method, const Query& query, Done<Answer> done) {
    send(group, {method, with_revision(query), parsing<Answer>(std::nullopt, std::move(done))});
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
  std::string with_revision(Query query) const {
    // An acknowledgement has that of its request instead.
    if constexpr (requires { query.revision(); }) query.set_revision(directory_.revision());
    return query.SerializeAsString();
  }

  template <typename Answer>
  Done<std::string> parsing(std::optional<std::string> tenant, Done<Answer> done) {
    return [this, tenant = std::move(tenant), done = std::move(done)](const Result<std::string>& bytes,
                                                                      Nanos asked_at) {
      Result<Answer> answer = bytes ? parse_message<Answer>(*bytes) : bytes.error();
      if constexpr (requires { answer->withdrawn(); }) {
        if (answer) learn(answer->withdrawn());
      }
      if (const Status allowed = tenant ? allows(*tenant) : Status(); !allowed) answer = allowed.error();
      done(std::move(answer), asked_at);
    };
  }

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
  std::map<std::string, uint64_t> withdrawn_;  // As in ledger::Withdrawals.
  Nanos checked_at_ = kLongAgo;
};

}  // namespace cw::node::tenant
