#include "tests/fuzz/lying_tap.h"

#include <spdlog/spdlog.h>

#include "lab/rig/rig.h"

namespace cw::test {
namespace {

// Which answers of which tap it changes, and how.
struct Lie {
  uint8_t place;
  uint8_t first_answer;
  uint8_t answers;
  uint8_t part;  // Of the answer.
  uint8_t item;  // In that part.
  uint8_t field;
  uint8_t change;
  uint8_t amount;
};

template <typename Number>
void change(const Lie& lie, Number& number) {
  const uint64_t was = number;
  const uint64_t power = uint64_t{1} << lie.amount % 64;
  const uint64_t small = lie.amount % 4;
  const std::array<uint64_t, 8> choices{was + small, was - small, was + power, was - power,
                                        small,       ~small,      power,       power - 1};
  number = static_cast<Number>(choices[lie.change % choices.size()]);
}

void change(const Lie& lie, bool& flag) { flag = lie.amount % 2 == 0; }

template <typename Item>
void change(const Lie& lie, std::optional<Item>& item) {
  item = lie.change % 2 == 0 ? std::nullopt : std::optional(item.value_or(Item()));
}

template <typename Item>
void change(const Lie& lie, std::vector<Item>& list) {
  if (list.empty()) return list.resize(1);
  const auto chosen = list.begin() + lie.amount % list.size();
  if (lie.change % 4 == 0) list.clear();
  if (lie.change % 4 == 1) list.erase(chosen);
  if (lie.change % 4 == 2) list.push_back(Item(*chosen));
  if (lie.change % 4 == 3) std::swap(*chosen, list.back());
}

void change_one(const Lie& lie, auto&... fields) {
  size_t skip = lie.field % sizeof...(fields);
  ((skip-- == 0 ? change(lie, fields) : void()), ...);
}

// Visits one item of a list, or else all of them.
void pick(const Lie& lie, auto& list, const auto& visit) {
  for (size_t i = 0; i < list.size(); ++i) {
    if (lie.item >= 128 || lie.item % list.size() == i) visit(list[i]);
  }
}

void change_round(const Lie& lie, tap::Round& round, int part) {
  const auto closed = [&](tap::Closed& block) {
    change_one(lie, block.tag, block.packets, block.first, block.last);
  };
  if (part == 0) {
    change_one(lie, round.first_number, round.pool_block, round.pool, round.blocks, round.wall_offset,
               round.unfinished, round.seat, round.guests);
  }
  if (part == 1 && round.pool) closed(*round.pool);
  if (part == 2) pick(lie, round.blocks, closed);
}

void change_run(const Lie& lie, tap::Run& run, int part) {
  tap::Manifest& manifest = run.manifest;
  if (part < 3 && manifest.round) change_round(lie, *manifest.round, part);
  if (part == 3)
    change_one(lie, run.count, run.first, run.last, run.unhealthy, run.sum, run.envelopes, run.header);
  if (part == 4)
    change_one(lie, run.absent, run.contents, manifest.opened, manifest.round, manifest.arrivals);
  if (part == 5) {
    change(lie, run.first);
    change(lie, run.last);
    for (Sighting& each : run.sightings) change(lie, each.time);
  }
  if (part == 6) {
    pick(lie, run.absent, [&](tap::Absent& each) { change_one(lie, each.index, each.digest, each.tag); });
    pick(lie, run.sightings, [&](Sighting& each) { change_one(lie, each.digest, each.time, each.tag); });
    pick(lie, manifest.opened, [&](tap::Opened& each) { change_one(lie, each.tag, each.flow, each.block); });
  }
  if (part == 7 && manifest.arrivals) {
    timing::Plan& plan = manifest.arrivals->plan;
    change_one(lie, plan.levels, plan.cell_shift, plan.hold_cells, plan.marks);
    pick(lie, manifest.arrivals->cells, [&](timing::Arrivals::Cell& each) { change(lie, each.step); });
  }
  if (part == 8 && run.count > 0) {
    tap::Edit edit{.kind = static_cast<packet::TieKind>(lie.field % 8), .rest = {.digest = lie.change}};
    run.ties = {};
    for (int ties = 0; ties <= lie.change % 3; ++ties) run.ties.add(lie.amount % run.count, edit);
  }
  if (part == 9 && run.count <= tap::kMaxRunPackets) {
    run.absent.resize(run.count);
    for (uint32_t i = 0; i < run.count; ++i) run.absent[i].index = i;
  }
}

void tell(const Lie& lie, tap::PullAnswer& answer) {
  const int part = lie.part % 17;
  pick(lie, answer.news, [&](tap::News& news) {
    if (part < 10) pick(lie, news.runs, [&](tap::Run& run) { change_run(lie, run, part); });
    if (part == 10) change_one(lie, news.key.chain, news.key.function, news.start, news.runs, news.through);
    if (part != 11) return;
    news.start = news.start.value_or(tap::LogStart{lie.item % 2U, 1, lie.item / 2 % 2U, answer.through});
    change_one(lie, news.start->log, news.start->run, news.start->since, news.start->blocks);
  });
  pick(lie, answer.evidence, [&](tap::Evidence& evidence) {
    tap::Question& asked = evidence.question;
    if (part == 12)
      change_one(lie, asked.log, asked.run, asked.sums, asked.shares, evidence.details, evidence.sums);
    if (part != 13) return;
    pick(lie, evidence.details, [&](tap::Detail& each) {
      change_one(lie, each.sighting.digest, each.sighting.time, each.sighting.tag, each.connection.family);
    });
  });
  if (part == 14)
    change_one(lie, answer.boot, answer.now, answer.through, answer.wall_offset, answer.more, answer.news);
  if (part < 15) return;
  tap::Lapse& lapse = answer.lapses.emplace_back(tap::Lapse{static_cast<tap::Lapse::Kind>(lie.item % 5),
                                                            static_cast<tap::Side>(part % 2),
                                                            answer.now - kSecond, answer.now, 1});
  change_one(lie, lapse.from, lapse.to, lapse.packets, lapse.chain);
}

}  // namespace

std::vector<std::string> lies_seeds() {
  std::vector<std::string> seeds;
  for (const char place : {0, 1, 4})
    seeds.push_back({place, 9, 4, 3, 0, 4, 0, 1, place, 20, 9, 10, 0, 4, 1, 0});
  seeds.emplace_back("\x0c\x09\xfd\x7c\x7c\x8a\x83\xff");  // Runs that are 2^63 ns early.
  return seeds;
}

bool run_lies(std::string_view input) {
  spdlog::set_level(spdlog::level::err);
  std::vector<Lie> lies(std::min<size_t>(input.size() / sizeof(Lie), 16));
  if (lies.empty()) return false;
  std::memcpy(lies.data(), input.data(), lies.size() * sizeof(Lie));

  lab::Rig rig({.rate = 150, .tamper = {.packets = 0.02}, .repeats = 0.05});
  for (size_t place = 0; place < 5; ++place) {
    rig.tap(place).program<lab::SimTap>()->distort_answers(
        [&, place, count = 0](tap::PullAnswer& answer) mutable {
          for (const Lie& lie : lies) {
            const int since = count - lie.first_answer % 64;
            if (lie.place % 5 == place && since >= 0 && since <= lie.answers % 64) tell(lie, answer);
          }
          ++count;
        });
  }
  rig.run_traffic(4 * kSecond);
  rig.verifier().restart();
  rig.run_traffic(2 * kSecond);
  rig.world().run_for(6 * kSecond);
  return !rig.verdicts().empty();
}

}  // namespace cw::test
