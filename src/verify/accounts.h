#pragma once

#include <map>

#include "verify/evidence.h"
#include "verify/ruling.h"

namespace cw::verify {

// Net counts for streams of identical packets whose copies have got out of step.
//
// One such copy that is missing proves nothing, since its arrival may have been taken for another's, and
// surface as an extra one later. So their blocks are of unknown contents, and only a balance that lasts is a
// finding.
class Accounts {
 public:
  // How long a balance must last.
  static constexpr Nanos kTerm = kStallLimit + kSecond;

  struct Statement {
    Nanos from;
    Nanos to;
    std::optional<Connection> connection;
    std::vector<Ruling> findings;  // One for each packet.
  };

  // An account from before `began` may have been told by an earlier owner.
  Accounts(Evidence& evidence, Nanos began) : evidence_(evidence), began_(began) {}

  // A copy seen at `time` is missing at the hop, or else extra, and nothing excuses it.
  void add(Digest digest, uint8_t hop, bool missing, Nanos time, const std::optional<Connection>& connection);

  // Every difference before `resolved` has been added.
  std::vector<Statement> settle(Nanos resolved);

  bool empty() const { return accounts_.empty(); }

 private:
  struct Balance {
    int64_t now = 0;     // Extra less missing.
    int64_t held = 0;    // What it was a term ago.
    uint64_t slack = 0;  // What the lapses at the hop's ends may explain.
  };

  struct Account {
    Nanos opened = 0;
    Nanos term_began = 0;
    Nanos last = 0;
    std::optional<Connection> connection;
    std::map<uint8_t, Balance> by_hop;
    bool waived = false;  // A tap was blind, or an earlier owner may have told it.

    Nanos due() const { return std::min(last + kTerm, term_began + 2 * kTerm); }
  };

  bool unbounded(Nanos from, Nanos to) const;
  uint64_t excusable(uint8_t hop, Nanos from, Nanos to) const;
  Statement draw_up(Digest digest, Account& account, bool closing) const;
  uint64_t still_open(Digest digest, uint8_t hop, bool missing) const;

  Evidence& evidence_;
  Nanos began_;
  std::map<Digest, Account> accounts_;
  Nanos next_due_ = kForever;
};

}  // namespace cw::verify
