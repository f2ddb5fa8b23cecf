#pragma once

#include <filesystem>
#include <future>

#include "base/time.h"
#include "base/verdict.h"
#include "control.pb.h"
#include "kernel/links.h"

namespace cw::kernel {

// Says which interface each of a node's points means, as interfaces come and go. Hypervisors use names again,
// so a point belongs to a guest, and its name only finds candidates:
//
// - A point stays with its interface for as long as that exists, whatever it is called. It knows a guest's
//   interface again by its mark. Only a tap device that is given another guest's address is let go.
// - A port takes an interface that has or has had its name, and shows one of its identities, unless any other
//   sign shows another guest.
// - Any other point takes the first interface of its name, and from then on only one that shows the same
//   guest, or a guest that the chain's points give for that name. A file keeps that, and so does the cluster.
//
// Without an interface it is blind while any that runs may be its own, and otherwise idle. Nothing here is
// read from what the virtual switch keeps, so the switch cannot make a live port look absent.
class Bindings {
 public:
  struct Key {
    ChainId chain = 0;
    std::string name;
    std::vector<MacAddress> identities;  // Only a port has any.
    bool reserved = false;               // It takes any interface of that name.
    bool by_host_end = false;            // Its identity is the interface's own address.

    auto operator<=>(const Key&) const = default;
  };

  struct Outcome {
    int interface = 0;
    bool is_blind = false;  // If it has no interface and is not blind, it is idle.
    std::string why;        // It has none.
  };

  struct Change {
    Key key;
    int former = 0;  // The interface that it had.

    // It was blind, or an interface that may have been its own has come and gone unseen.
    bool may_have_missed = false;
  };

  // All that news must name to change an outcome, and the interfaces that are beyond doubt.
  struct Scene {
    struct Bound {
      std::string name;
      MacAddress address{};
    };

    std::set<std::string> names;
    std::set<int> met;
    std::map<int, Bound> bound;
  };

  // With an empty path it keeps no file. If it `awaits_recall`, no point takes its first guest before that.
  Bindings(std::filesystem::path file, bool awaits_recall);
  ~Bindings();

  // Each key comes with the Ethernet addresses that the chain's points give for its name, or its port for its
  // guest. The chain's other keys are forgotten. Until they have once been `confirmed`, new ones may be of
  // guests that came long ago.
  using Wanted = std::map<Key, std::set<MacAddress>>;
  void set_chain(ChainId chain, const Wanted& wanted, bool confirmed = true);
  void remove_chain(ChainId chain);

  const Outcome& at(const Key& key) const { return bindings_.at(key).outcome; }

  // The address of its interface, if with another that may be another guest's.
  std::optional<MacAddress> address_to_keep(const Key& key) const;

  int interface_of(const Key& key) const { return bindings_.contains(key) ? at(key).interface : 0; }
  const Link& link_of(const Key& key) const { return *bindings_.at(key).last; }  // If it has an interface.

  bool is_absent(const Key& key) const;  // No interface may be its own, whether that runs or not.

  std::vector<Change> hear(const LinkNews& news);
  bool has_work() const;               // For hear(), even without news.
  std::optional<Scene> scene() const;  // Nothing if an outcome may change without such news.

  // Call it after each set_chain() and hear(). It waits for Linux, so attach to new interfaces first.
  void add_marks();

  // A process that takes over from another has no gap in its news, if that one vouches for the chain's keys,
  // and for those of them that are absent. So it searches for none in between. Call hear() after the last.
  void begin_succession() { succeeds_ = true; }
  void vouch(ChainId chain, std::span<const Key> absent);
  void end_succession();

  // What the cluster is to keep, and what it has kept.
  pb::SavedBindings of_names() const;
  void recall(const pb::SavedBindings& saved);

  // Begins to write what has changed, on another thread. Call it often.
  void save();

 private:
  using Place = std::pair<int32_t, int>;  // A namespace's id, and an index in it.

  struct Binding {
    bool is_wanted = false;  // Otherwise only the file has it so far.
    std::set<MacAddress> listed;
    std::optional<Link> last;  // The interface that it has or last had. Its index is 0 once that has gone.
    std::string mark;          // That one's, if it is a guest's.
    bool has_run = false;      // Until then its guest's address may still be set.
    bool is_unsure = false;    // Any news makes it ask again.
    bool has_gap = false;      // It lacks some news, and has yet to look at every interface instead.
    bool has_left = false;     // Its interface may live on in another namespace.
    std::set<Place> abroad;    // Interfaces there that only showed its guest's address, as any may.
    std::set<int> suspects;    // Living interfaces that may be its own, though it cannot take them.
    std::set<int> strangers;   // Those that are known to be other ports'.
    std::set<int> met;         // The living interfaces that it has judged.
    Outcome outcome;
  };

  enum class Owner : uint8_t { kOwn, kAnother, kUnknown };
  static Owner owner_of(const Link& link, const Key& key, const Binding& binding);
  static Owner owner_by_host_end(const Link& link, const Key& key, const Binding& binding);
  static bool knows_guest(const Key& key, const Binding& binding);
  static bool is_last(const Link& link, const Binding& binding);
  static bool is_readdressed(const Link& link, const Key& key, const Binding& binding);
  static bool has_lost_last(const Binding& binding);
  Outcome judge(const Link& link, const Key& key, const Binding& binding) const;
  void inherit(const Key& key, const Wanted& wanted);
  void forget(const Key& key);
  void follow(const Key& key, Binding& binding, const LinkNews& news);
  void resolve(const Key& key, Binding& binding, const LinkNews& news = {});
  Status search(const Key& key, Binding& binding);
  bool is_another_ports(const Link& link, const Key& key) const;
  void weigh_suspects(const Key& key, Binding& binding);
  void keep(const Link& link, const Key& key, Binding& binding);
  void look_again();
  void review_soon(Binding& binding);

  // These are in saved_bindings.cc.
  void load();
  std::pair<Key, Binding> unpack(const pb::SavedBindings::Binding& saved, const std::string& boot) const;
  pb::SavedBindings pack(bool names_only) const;

  std::filesystem::path file_;
  std::string boot_;
  std::map<Key, Binding> bindings_;
  std::map<Key, bool> unmarked_;      // With whether the interface is new.
  std::set<Key> suspecting_;          // All that have suspects, and some that had.
  std::set<std::string> left_names_;  // Of forgotten keys whose interfaces had other names by then.
  std::set<ChainId> confirmed_;       // The chains of which it has had every key.
  std::optional<Result<std::vector<Link>>> links_;  // All that there are, until there is news of any.
  bool awaits_recall_;
  bool succeeds_ = false;
  bool has_work_ = false;
  Nanos look_again_at_ = kForever;
  bool is_unsaved_ = false;
  Nanos retry_at_ = kForever;  // After a write that failed.
  Nanos next_save_at_ = kLongAgo;
  std::future<bool> saving_;
};

}  // namespace cw::kernel
