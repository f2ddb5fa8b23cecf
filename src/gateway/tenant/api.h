#pragma once

#include "gateway/tenant/followers.h"
#include "gateway/tenant/incident_followers.h"
#include "push/subscription.h"

namespace cw::node {
namespace tenant {

// A tenant's exports count themselves by holding copies of these, however they come to end.
struct ExportPlaces {
  std::shared_ptr<int> asked = std::make_shared<int>();
  std::shared_ptr<int> running = std::make_shared<int>();
};

}  // namespace tenant

// What a tenant reads: docs/reference/api.md. It does no I/O of its own, so the simulator runs it too. It
// must last until the runtime has stopped.
class TenantApi {
 public:
  struct Stats {
    uint64_t requests = 0;
    uint64_t denied = 0;  // For want of a valid token.
    uint64_t streams = 0;
  };

  // `synced_at` gives when the directory was last known to be current, as control::Agent does.
  TenantApi(Runtime& runtime, const control::Directory& directory, std::function<Nanos()> synced_at);

  void add_routes(http::Router& router);
  Stats stats() const;

  // Whether it cannot hear group 0, and yet serves readers, since a verdict group answers.
  bool reaches_verdicts() const;

  // A request whose token is good.
  struct Call {
    const http::Request& request;
    Nanos arrived_at = 0;
    std::shared_ptr<http::Responder> responder;
    control::Principal principal;
    tenant::Params params;
    std::string tenant;  // Whose chains it asks about. Empty for the operator, unless it names one.

    tenant::Share share(bool streams = false) const { return {principal.tenant, streams}; }
    std::string token() const { return std::string(request.bearer_token()); }
    bool admits_operator() const;  // If the caller is a tenant, it has been answered.
  };

  // Each either fails, or sees to the response.
  using Endpoint = std::function<Status(TenantApi&, Call&)>;
  void add_route(http::Router& router, const char* method, std::string_view pattern, Endpoint endpoint,
                 control::Scope needed = pb::AccessKey::ADMIN);

  // Gives group 0 a command that only makes an entry. It then calls `saved`, or else answers.
  std::function<void(pb::ControlCommand, const control::Principal&, std::shared_ptr<http::Responder>,
                     std::function<void()> saved)>
      put_in_trails;

  // Fails while what this gateway does not know may just be new.
  Status absence_known() const { return streams_.absence_known(); }

  // For pushing, which needs no token.
  void read_news(const std::string& tenant, const std::optional<std::string>& cursor,
                 const std::function<void(Result<push::News>)>& done);

 private:
  Status list_chains(Call& call);
  Status list_flows(Call& call);
  Status list_hours(Call& call);
  Status list_verdicts(Call& call);
  Status look_up_connection(Call& call);
  Status explain_timing(Call& call);
  Status check_chain(Call& call);
  Status export_verdicts(Call& call);
  Status make_report(Call& call);
  Status show_signer(Call& call);
  Status show_trail(Call& call);
  Status follow_chains(Call& call);
  Status list_incidents(Call& call);
  Status acknowledge(Call& call);

  Status admit(const Endpoint& endpoint, http::Request request,
               const std::shared_ptr<http::Responder>& responder);
  Status handle(const Endpoint& endpoint, const http::Request& request,
                const std::shared_ptr<http::Responder>& responder, Nanos arrived_at);
  Result<control::Principal> authenticate(const http::Request& request);
  Result<Key> export_secret() const;
  Result<Key> cursor_key() const;

  // Of the chains that have had the name: the one with `id`, else the one that `cursor` is of, else the
  // newest.
  Result<tenant::ChainRef> find_chain(const Call& call, const std::string& tenant, const std::string& name,
                                      std::optional<ChainId> id, std::string_view cursor = {}) const;
  // The chain that the request's path and parameters name.
  Result<tenant::ChainRef> placed_chain(Call& call) const;
  Status follow_chain(Call& call, const tenant::ChainRef& chain, const pb::VerdictQuery& query);
  void follow_from_last(const std::shared_ptr<tenant::VerdictStream>& stream, pb::VerdictQuery query);
  // Answers by itself unless it finds one.
  void find_incident(const tenant::Share& share, tenant::FeedQuery query,
                     const std::shared_ptr<http::Responder>& responder,
                     const std::function<void(const tenant::FeedItem&)>& found);
  // Only onto the incident as it was read while the client still waited. So it follows no later request of
  // that client's.
  void save_acknowledgement(const tenant::FeedQuery& query, tenant::FeedItem item, pb::Acknowledge asked,
                            int tries, const std::shared_ptr<http::Responder>& responder);

  Runtime& runtime_;
  const control::Directory& directory_;
  tenant::WorkShares work_;
  tenant::LedgerAccess ledger_;
  tenant::Streams streams_;
  tenant::Followers followers_;
  tenant::IncidentFeed incidents_;
  tenant::IncidentFollowers incident_followers_;
  std::map<std::string, size_t> explanations_under_way_;  // By tenant.
  std::map<std::string, tenant::ExportPlaces> exports_;   // By tenant.
  Stats stats_;
};

}  // namespace cw::node
