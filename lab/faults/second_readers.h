#pragma once

#include <deque>

#include "lab/faults/shown_list.h"
#include "lab/faults/tenant_client.h"

namespace cw::lab {

// Reads a host's chains again in other ways than an Experiment does, and holds all the readings against each
// other: a stream from another gateway, pages from each gateway in turn, and whole re-reads. Meanwhile it
// tries each tenant's token where it must not work. Every method may be called from any thread.
class SecondReaders {
 public:
  struct Tenant {
    std::string name;
    Follower::Chains chains;
  };

  // For the chains whose tagger is on `host`, and those of `more` tenants.
  static Result<std::unique_ptr<SecondReaders>> start(const Plan& plan, const std::string& host,
                                                      std::vector<Tenant> more = {});

  // Takes what the first reader of a chain heard. It must have begun at the start of the list.
  void hear(const std::string& chain, const Heard& heard) { hear(kFirstStream, chain, heard); }

  // Between these two calls no group has a majority running.
  void majority_stopped();
  void majority_returns();

  // Reads every list from its start. One that cannot be read by `deadline` is a violation.
  void reread(Nanos deadline);

  // Stops the stream and the pages, and re-reads.
  Tally finish(Nanos deadline);

 private:
  enum Reader : uint8_t { kFirstStream, kSecondStream, kPages, kReaders };

  struct Chain {
    size_t tenant = 0;
    ShownList list;
    std::array<ShownList::Pass, kReaders> passes;
    std::string cursor;  // Of the pages.
  };

  using Clients = std::vector<std::unique_ptr<http::Client>>;  // By tenant.

  SecondReaders(const Plan& plan, std::vector<Tenant> tenants);

  Result<Clients> open_clients(size_t first_gateway) const;
  void hear(Reader reader, const std::string& chain, const Heard& heard);
  Result<bool> turn_page(http::Client& client, const std::string& name, ShownList::Pass& pass,
                         std::string& cursor);
  void overstep(http::Client& client, const std::string& name);
  void poll(const std::array<Clients, 2>& gateways, const std::stop_token& stop);

  const Plan& plan_;
  std::vector<Tenant> tenants_;
  std::mutex mutex_;
  std::vector<Outage> outages_;
  Tally tally_;
  std::map<std::string, Chain, std::less<>> chains_;
  std::deque<Follower> followers_;
  std::jthread poller_;
};

}  // namespace cw::lab
