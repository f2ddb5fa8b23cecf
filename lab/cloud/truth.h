#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "base/verdict.h"

// What befell the packets of `bench cloud`, as its switch knows it.
namespace cw::cloud {

// Where a packet can be harmed, in the order in which it gets there in either direction.
enum class Place : uint8_t { kFirstLink, kFunction, kLastLink };
inline constexpr std::array<std::string_view, 3> kPlaceNames{"tagger>fw", "fw", "fw>exit"};

struct Harm {
  enum class Cause : uint8_t {
    kDeed,
    kLife,    // A packet for a guest that had stopped, or a migration's copy. It must be told all the same.
    kSequel,  // The same, of a packet that a deed had touched. It need not be told again.
  };

  Cause cause = Cause::kDeed;
  Kind kind = Kind::kDrop;
  Place place = Place::kFirstLink;  // A reroute's is the function.
  Connection connection;
  Nanos time = 0;  // When its packet was sent, by lab_now().
};

struct Truth {
  std::vector<Nanos> sent;  // Of every packet that a guest or a guest's peer sent, in order.
  std::vector<Harm> harms;
};

}  // namespace cw::cloud
