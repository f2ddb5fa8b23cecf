#include "verify/recover/renamer.h"

namespace cw::recover {

Renamer::Way Renamer::way_of(const Keys& keys, Nanos time) const {
  if (keys.own <= key_) return keys.own == key_ ? Way::kAsLogged : Way::kNone;
  const bool is_bridge = keys.former == key_ && next_.value_or(keys.own) == keys.own;
  const bool has_room = time < keys.since + kLongest && (names() < kMostNames || !next_);
  return is_bridge && has_room ? Way::kByFormer : Way::kAfterRename;
}

// Whoever has the former key can make two packets share a name. They must not pass for each other.
uint64_t Renamer::former_or_own(Names& names, uint64_t former, uint64_t own) {
  return names.try_emplace(former, own).first->second == own ? former : own;
}

void Renamer::note_given(const Keys& keys, Nanos time) {
  if (keys.own > key_) next_ = keys.own;
  Nanos& last = keys.own > key_ ? last_of_next_ : last_of_key_;
  last = std::max(last, time);
}

void Renamer::give_former(const decide::Names& former, decide::Names& sighting) {
  sighting.digest = former_or_own(digests_, former.digest, sighting.digest);
  sighting.envelope = former_or_own(envelopes_, former.envelope, sighting.envelope);
  sighting.connection = former_or_own(tags_, former.connection, sighting.connection);
}

Tag Renamer::own_tag(Tag former) const {
  const auto found = tags_.find(former);
  return found != tags_.end() ? found->second : former;
}

// A witness gives both sides of its function the same family whatever the key, so those stay.
Nanos Renamer::finish(decide::Core& core, const Keys& keys) {
  const auto rename = [](const Names& names, auto& name) {
    if (const auto found = names.find(name); found != names.end()) name = found->second;
  };
  core.rename([&](decide::Names& names) {
    rename(digests_, names.digest);
    rename(envelopes_, names.envelope);
    if (names.connection != 0) rename(tags_, names.connection);
  });
  key_ = std::exchange(next_, std::nullopt).value_or(keys.own);
  digests_ = envelopes_ = tags_ = {};
  return std::exchange(last_of_key_, std::exchange(last_of_next_, kLongAgo));
}

}  // namespace cw::recover
