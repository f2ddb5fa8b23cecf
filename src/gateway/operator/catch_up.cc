#include "gateway/operator/catch_up.h"

namespace cw::node {
namespace {

constexpr Nanos kStep = 2 * kMillisecond;
constexpr Nanos kPatience = 3 * kSecond;  // It outlasts an election.

}  // namespace

void CatchUp::to_revision(uint64_t revision, Nanos deadline, Done done) {
  const bool is_current = directory_.whole_revision() >= revision;
  if (is_current || runtime_.now() >= deadline) return done(is_current);
  runtime_.after(kStep, [=, this, done = std::move(done)]() mutable {
    to_revision(revision, deadline, std::move(done));
  });
}

void CatchUp::to_the_present(Done done) {
  waiting_.push_back(std::move(done));
  ask();
}

void CatchUp::ask() {
  if (waiting_.empty() || std::exchange(asking_, true)) return;
  const Done tell_all = [waited = std::exchange(waiting_, {})](bool is_current) {
    for (const Done& done : waited) done(is_current);
  };
  client_.revision(kPatience, [this, tell_all](const Result<pb::Mark>& present) {
    asking_ = false;
    ask();
    present ? to_revision(present->revision(), runtime_.now() + kPatience, tell_all) : tell_all(false);
  });
}

}  // namespace cw::node
