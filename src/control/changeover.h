#pragma once

#include <map>

#include "control/directory.h"

namespace cw::control {

// What a tap keeps when it changes over to a new incarnation (incarnation.h). The backup may be older than
// the tap's chains, and the rule is that a restore by itself changes nothing that a tap does:
//
// - It takes a chain from the backup only if it was running that chain with those settings and ports. It
//   declines any other, until the operator has applied or removed that chain.
// - It goes on running the chains that it had, each until it takes one with that id, VNI or point, or the
//   operator has put that chain on other taps.
// - It passes over the removal of a chain that it does not run, if that would displace one that it does.
// - It declines any chain whose VNI was another tenant's here, or at whose points it runs another tenant's.
//
// It tells the cluster of all these, which shows them to the operator and keeps their VNIs for their tenants:
// everywhere if they bear the cluster's seal, and otherwise at this tap. Nothing else rests on its word. A
// tap with an empty disk has nothing to keep, and takes what it is given.
class Changeover {
 public:
  Changeover(std::string tap, uint64_t incarnation) : tap_(std::move(tap)), incarnation_(incarnation) {
    list_leftovers();
  }

  // If the cache is of another incarnation, this leaves only its chains in it.
  void load(pb::SyncUpdate& cache);
  void save(pb::SyncUpdate& cache) const;

  // Takes out the chains that the tap declines, and has it keep those that it is to go on running.
  void sift(pb::SyncUpdate& update, const Directory& directory);

  // A tap with an empty disk cannot tell which guests have come since the backup, until the chain is applied.
  bool may_lack_ports(const pb::ChainRecord& record) const;

  void add_to(pb::SyncRequest& request) const;

 private:
  bool declines(const pb::ChainRecord& record, const Directory& directory) const;
  void keep_inherited(pb::SyncUpdate& update, const Directory& directory);
  void list_leftovers();

  std::string tap_;
  uint64_t incarnation_;
  bool changed_over_ = false;
  std::map<uint32_t, pb::Leftover> vnis_;  // SERVED or FORMER.
  std::map<ChainId, pb::Leftover> running_;
  std::map<ChainId, pb::Leftover> declined_;
  pb::Leftovers leftovers_;
  std::optional<uint64_t> clusters_sum_;  // Known once the tap has had all its news.
};

}  // namespace cw::control
