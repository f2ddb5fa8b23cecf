#pragma once

#include <map>
#include <memory>
#include <span>

#include "lab/check/truth.h"
#include "lab/path/path.h"

namespace cw::lab {

// Only a stray verdict may tell of a packet that came back from a long hold, and it bears the time of that.
bool dates_return(const Verdict& verdict, Nanos returned);

// A packet that a hop held too long is dropped there, and yet goes on. If a later hop holds it as long or
// loses it, it is dropped again. Each of those explains one packet of one stray finding: in its connection,
// at that hop, and at the time of an earlier return. If the verifier skipped the packet's entry, it has the
// time at which the packet left that hop, and must allow an injection there too.
class SecondDrops {
 public:
  explicit SecondDrops(const PathSettings& path) : path_(path) {}

  // `holds` are the packet's, in order.
  void add(const PacketTruth& packet, std::span<const LongHold> holds);

  // Returns how many of the finding's packets this explains. `connection` is 0 if it names none.
  uint32_t explain(const Verdict& verdict, const Finding& finding, uint64_t connection);

  void forget_before(Nanos time);

 private:
  struct Told {
    Verdict verdict;  // Only its flow and times.
    Finding finding;
  };

  struct Drop {
    bool fits(const Told& told) const;

    std::vector<Nanos> returns;       // From its earlier holds.
    std::vector<std::string> places;  // It was at one of these.
    std::optional<Nanos> left;        // When it left that place, if it did.

    // A finding that names no connection has it, until one that does needs it.
    std::shared_ptr<const Told> lent_to;
  };

  uint32_t lend(const std::shared_ptr<const Told>& nameless, uint32_t most);

  const PathSettings& path_;
  std::multimap<uint64_t, Drop> drops_;  // By connection.
};

}  // namespace cw::lab
