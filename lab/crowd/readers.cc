#include "lab/crowd/readers.h"

#include <ranges>

#include "lab/live/station_runner.h"

namespace cw::crowd {
namespace {

constexpr Nanos kOnTime = 2 * kSecond;

auto essence(const Verdict& verdict) {
  return std::tuple(verdict.log, verdict.flow, verdict.block, verdict.packets, verdict.policy_drops,
                    verdict.outcome, verdict.findings.size());
}

}  // namespace

Readers::Readers(const Shape& shape, int sample, std::vector<std::unique_ptr<http::Client>> clients) {
  const std::vector<double> rates = shape.rates();
  std::vector<lab::Follower::Chains> shares(clients.size());
  for (lab::Random random(~shape.seed); std::ssize(followed_) < std::min(sample, shape.chains);) {
    const auto id = static_cast<ChainId>(1 + random.below(shape.chains));
    if (!followed_.emplace(id, Followed{{shape.seed, id, calls_of(id, rates[id])}}).second) continue;
    shares[followed_.size() % shares.size()][shape.chain_spec(id).name()] = id;
  }
  for (size_t i = 0; i < clients.size(); ++i) {
    followers_.emplace_back(std::move(clients[i]), std::move(shares[i]),
                            [this](const std::string&, const lab::Heard& heard) { hear(heard); });
  }
}

Readers::~Readers() {
  for (lab::Follower& follower : followers_) follower.request_stop();
}

std::vector<ChainId> Readers::chains() const {
  const auto ids = std::views::keys(followed_);
  return {ids.begin(), ids.end()};
}

bool Readers::is_current(ChainId chain) const {
  const std::scoped_lock lock(mutex_);
  return lab::lab_now() < followed_.at(chain).current_until;
}

uint64_t Readers::verdicts_read(ChainId chain) const {
  const std::scoped_lock lock(mutex_);
  return followed_.at(chain).read;
}

void Readers::measure(Nanos from, Nanos to) {
  const std::scoped_lock lock(mutex_);
  from_ = from;
  to_ = to;
}

Readers::Tally Readers::tally() const {
  const std::scoped_lock lock(mutex_);
  return tally_;
}

void Readers::hear(const lab::Heard& heard) {
  const std::scoped_lock lock(mutex_);
  Followed& chain = followed_.at(heard.vni);
  switch (heard.what) {
    case lab::Heard::What::kVerdict:
      return check(chain, heard);
    case lab::Heard::What::kGarbled:
      return count_wrong(heard.problem);
    case lab::Heard::What::kCurrent:
      chain.current_until = std::min(heard.lapses, heard.read + kOnTime);
      return;
    case lab::Heard::What::kBehind:
      chain.current_until = kLongAgo;
  }
}

void Readers::check(Followed& chain, const lab::Heard& heard) {
  if (chain.expected.empty()) std::ranges::move(chain.maker.next_round(), std::back_inserter(chain.expected));
  if (heard.sequence != chain.read || essence(heard.verdict) != essence(chain.expected.front()))
    count_wrong(fmt::format("verdict {} of chain {} is not the one that was written", chain.read, heard.vni));
  chain.expected.pop_front();
  ++chain.read;
  if (heard.verdict.last_time < from_ || heard.verdict.last_time >= to_) return;
  const Nanos delay = heard.read - heard.verdict.last_time;
  tally_.delays.add(delay);
  if (delay <= kOnTime) ++tally_.timely;
}

void Readers::count_wrong(std::string example) {
  if (tally_.wrong++ == 0) tally_.example = std::move(example);
}

}  // namespace cw::crowd
