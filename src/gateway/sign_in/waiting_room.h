#pragma once

#include <list>

#include "net/http.h"

namespace cw::node::sign_in {

// One tenant's sign-ins on one gateway. Anybody may begin one, so nobody may be able to use the places up:
// the next free one goes to the origin that asks for the fewest, and a full room turns away the one that asks
// for most.
class WaitingRoom {
 public:
  static constexpr size_t kPlaces = 32;  // That is all the load that a stranger can put on the provider.
  static constexpr size_t kMostWaiting = 256;

  // It must call `leave` once, which may be at once.
  using Work = std::function<void(std::function<void()> leave)>;

  // Runs `work` in its turn, unless its client has gone by then; or answers 429.
  void enter(const std::string& origin, std::shared_ptr<http::Responder> responder, Work work);

 private:
  struct Visitor {
    std::string origin;
    std::shared_ptr<http::Responder> responder;
    Work work;
  };

  void fill_places();
  void forget(const std::string& origin);

  std::list<Visitor> waiting_;           // Oldest first.
  std::map<std::string, size_t> asked_;  // By origin: those that wait or have a place.
  size_t placed_ = 0;
};

}  // namespace cw::node::sign_in
