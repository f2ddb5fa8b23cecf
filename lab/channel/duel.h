#pragma once

#include "lab/channel/simulation.h"

// The product's timing code against the one that lost to it (journal/closed-spells.md).
namespace cw::lab::channel {

enum class Contender : uint8_t {
  kSpells,       // A symbol is drawn from the MAC and the clock.
  kDigestMarks,  // From the MAC and each packet's digest, with odds that follow the last round's rate.
};

// As simulate(), but both codes get one plain driver: a round is one block, and its MAC is sent ever faster
// until a poll brings word that it is confirmed. They share the plans, the path model and the betting.
Figures duel(Contender code, const Scenario& scenario, const Traffic& traffic, double rate, Nanos duration,
             uint64_t seed);

}  // namespace cw::lab::channel
