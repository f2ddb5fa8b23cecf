#pragma once

#include <optional>

#include "control/trust.h"

namespace cw::control {

// A node's side of memory.h: what it remembers, and the telling of it.
class Recollection {
 public:
  // The expulsions are those of `trust`.
  explicit Recollection(const Trust& trust) : trust_(trust) {}

  void load(const pb::SyncUpdate& cache);
  void save(pb::SyncUpdate& cache) const;

  Nanos restored_at() const { return restored_at_; }  // The last restore for which it has told all.

  void add_to(pb::SyncRequest& request) const;

  // False for an answer from a cluster that has yet to hear all. Take nothing from that.
  bool is_news(const pb::SyncUpdate& update);

  // Returns whether a token, a VNI or an interface has changed hands, which is worth a write.
  bool learn(const pb::SyncUpdate& update);

 private:
  bool learn(const pb::TenantRecord& tenant);
  bool learn(const pb::Tenure& tenure);
  void displace(pb::Tenure tenure);
  bool let_go(const pb::SyncUpdate& update);
  pb::Memory page(size_t number) const;

  const Trust& trust_;
  Nanos restored_at_ = 0;
  pb::Memory rest_;  // Without the lists.
  std::map<std::string, pb::TenantRecord> tenants_;
  // By VNI, or server and hook. A restore can bring back an earlier tenure, which is then kept beside the
  // latest, under `true`.
  using Subject = std::tuple<uint32_t, std::string, std::string>;
  std::map<std::pair<Subject, bool>, pb::Tenure> tenures_;
  std::map<uint32_t, pb::Tenure> displaced_;  // Each chain's last, once another has taken its VNI.
  Nanos telling_of_ = 0;                      // The restore for which
  std::optional<size_t> page_;                // it is telling this page.
};

}  // namespace cw::control
