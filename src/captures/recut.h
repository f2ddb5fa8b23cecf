#pragma once

#include "captures/originals.h"
#include "captures/whereabouts.h"

// The same bytes in other frames: TCP segments and UDP datagrams that an offload merged or split, and
// fragments.
namespace cw::verify {

// Bytes of a frame that stand for bytes of an original.
struct Piece {
  Original* original = nullptr;  // Null for a part of a merged frame that no original has.
  uint32_t from = 0;             // Within the original's `size` bytes.
  uint32_t to = 0;
  uint32_t size = 0;
  uint32_t fragment_id = 0;
  uint16_t id_misfit = 0;  // Least where the IPv4 ids are as an offload counts them up.
  bool altered = false;
  bool doubtful = false;

  bool is_strange() const { return original == nullptr || altered; }
};

class Recut {
 public:
  // A function that joins fragments changes them. A link does not, but a capture may see them joined.
  Recut(Originals& originals, size_t point, bool may_join_fragments)
      : originals_(originals), point_(point), may_join_fragments_(may_join_fragments) {}

  // The pieces of which `frame` is made, in order, or none. Each is of bytes that this point has not seen,
  // under headers that differ only as cutting makes them. Datagrams are sought from the time `since` on.
  std::vector<Piece> pieces_of(const Dissected& frame, const Whereabouts& where, Nanos since) const;

 private:
  struct Stretch;

  static Originals::Keys keys_of(const Dissected& frame);
  const Original::Cover* cover_of(Original& original) const { return original.cover_at(point_); }
  bool unseen(const Piece& piece) const;
  std::optional<Piece> piece_at(const Stretch& frame, uint32_t done, Original& original,
                                const Stretch& whole) const;
  uint32_t next_start(const Stretch& frame, uint32_t done) const;
  std::vector<Piece> tile(const Stretch& frame, const Whereabouts& where) const;
  std::vector<Original*> datagrams(uint64_t key, Nanos since) const;
  std::vector<Piece> split_datagram(const Dissected& frame, Nanos since) const;
  std::vector<Piece> merged_datagrams(const Dissected& frame, Nanos since) const;

  Originals& originals_;
  size_t point_;
  bool may_join_fragments_;
};

}  // namespace cw::verify
