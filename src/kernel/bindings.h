#pragma once

#include <filesystem>
#include <future>

#include "base/time.h"
#include "base/verdict.h"
#include "kernel/links.h"

namespace cw::kernel {

// Says which interface each of a node's points means, as interfaces come and go. Hypervisors use names again,
// so a point belongs to a guest, and its name only finds candidates:
//
// - A point stays with its interface for as long as that exists, whatever it is called.
// - A port takes an interface that has or has had its name, and shows one of its identities.
// - Any other point takes the first interface of its name, and from then on only one that shows the same
//   guest, or a guest that the chain's points give for that name. A file keeps that across restarts.
//
// It is idle while no frame can pass it, and blind where that cannot be told. Nothing here is read from what
// the virtual switch keeps, so the switch cannot make a live port look absent.
class Bindings {
 public:
  struct Key {
    ChainId chain = 0;
    std::string name;
    std::vector<MacAddress> identities;  // Only a port has any.
    bool reserved = false;               // It takes any interface of that name.
    bool by_host_end = false;  // Its identity is the interface's own address, whatever a guest shows.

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

  // With an empty path it keeps no file.
  explicit Bindings(std::filesystem::path file);
  ~Bindings();

  // Each key comes with the Ethernet addresses that the chain's points give for its name. The chain's other
  // keys are forgotten.
  using Wanted = std::map<Key, std::set<MacAddress>>;
  void set_chain(ChainId chain, const Wanted& wanted);

  const Outcome& at(const Key& key) const { return bindings_.at(key).outcome; }

  std::vector<Change> hear(const LinkNews& news);

  // Begins to write what has changed, on another thread. Call it often.
  void save();

 private:
  struct Binding {
    bool is_wanted = false;  // Otherwise only the file has it so far.
    std::set<MacAddress> listed;
    std::optional<Link> last;  // The interface that it has or last had. Its index is 0 once that has gone.
    bool has_run = false;      // Until then its guest's address may still be set.
    bool is_unsure = false;    // Linux did not answer, so any news makes it ask again.
    bool has_left = false;     // Its interface may live on in another namespace.
    int suspect = 0;    // It had the name as the tap started: another guest's, or its own with a new address.
    std::set<int> met;  // The living interfaces that it has judged.
    Outcome outcome;
  };

  enum class Owner : uint8_t { kOwn, kAnother, kUnknown };
  static Owner owner_of(const Link& link, const Key& key, const Binding& binding);
  static Outcome judge(const Link& link, const Key& key, const Binding& binding);
  void inherit(const Key& key, const Wanted& wanted);
  void clear_suspects();
  void follow(const Key& key, Binding& binding, const LinkNews& news);
  void resolve(const Key& key, Binding& binding);
  void keep(const Link& link, Binding& binding);
  void load();
  std::string serialize() const;

  std::filesystem::path file_;
  std::string boot_;
  std::map<Key, Binding> bindings_;
  std::set<ChainId> chains_;  // That this process has been given.
  bool is_unsaved_ = false;
  Nanos retry_at_ = kForever;  // After a write that failed.
  std::future<bool> saving_;
};

}  // namespace cw::kernel
