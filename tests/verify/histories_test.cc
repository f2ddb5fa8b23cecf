// Holds ChainVerifier to a plain reference, on every small history.
//
// By default, histories of two and three events are sampled, and so are those played again with the verifier
// replaced at each moment. CW_HISTORIES=N takes N times as many, and from
// 200 on takes every pair. CW_HISTORY=<name> plays one history, by the name that a failure gives.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "base/verdict_text.h"
#include "lab/traffic/random.h"
#include "tests/verify/playback.h"
#include "tests/verify/reference.h"

namespace cw::verify::histories::histories_test {
namespace {

constexpr size_t kCuts = 3;
constexpr Nanos kAsksWithin = 2 * kSecond;
constexpr size_t kExamples = 5;  // Of each broken rule.

// Those that showed journal/bugs/N1221.
constexpr std::array<std::string_view, 22> kOnceWrong{
    "2.9.1.74.128.259", "4.0.0.82.99",       "4.1.0.26.37.128",    "4.2.1.86.102",      "4.3.1.146.222",
    "4.9.1.140.223",    "5.2.1.42.164",      "5.3.2.198.300",      "6.2.1.88.93.128",   "0.7.2.23.335",
    "1.1.2.70.110.257", "2.7.1.101.333",     "4.10.0.143.171.174", "4.11.1.33.149.295", "6.7.1.18.38.302",
    "4.3.2.40.135.186", "4.5.2.150.154.281", "4.5.2.20.155.317",   "4.9.1.21.149",      "5.3.2.21.123.193",
    "5.5.2.0.193",      "5.6.2.116.327"};

size_t effort() {
  const char* text = std::getenv("CW_HISTORIES");
  return text != nullptr ? std::stoul(text) : 1;
}

std::string lines_of(const std::vector<Verdict>& verdicts) {
  std::string text;
  for (const Verdict& verdict : verdicts) text += "    " + format_line("", verdict, false).substr(14) + "\n";
  return text;
}

// The histories of one script and layout. A history's name is script.layout.cut.event.event...
class Family {
 public:
  Family(size_t script, size_t layout)
      : script_(script),
        layout_(layout),
        events_(all_events(all_scripts().at(script), all_layouts().at(layout))) {}

  size_t events() const { return events_.size(); }

  // Does nothing if the events cannot be in one history.
  void check(size_t cut, const std::vector<size_t>& picks, bool replacing) const {
    History history{&all_scripts()[script_], all_layouts()[layout_], static_cast<Cut>(cut)};
    for (const size_t pick : picks) history.events.push_back(events_.at(pick));
    if (std::ranges::count_if(history.events, is_trouble, &Event::deed) > 1) return;
    ++played;
    const std::optional<Objection> objection = try_history(history, replacing);
    if (!objection) return;
    const std::string name = fmt::format("{}.{}.{}.{}", script_, layout_, cut, fmt::join(picks, "."));
    if (broken[objection->rule]++ >= kExamples) return;
    ADD_FAILURE() << fmt::format("{}\n  CW_HISTORY={}\n  {}\n  {}", objection->rule, name, describe(history),
                                 objection->detail);
  }

  static inline size_t played = 0;
  static inline std::map<std::string, size_t> broken;

 private:
  static std::optional<Objection> try_history(const History& history, bool replacing) {
    const Course course = run_course(history);
    const TapLogs logs = write_logs(history, course);
    const Playback steady = play(history, course, logs);
    if (const auto objection = object_to(steady.verdicts, history, course, logs))
      return Objection{objection->rule, objection->detail + "\n" + lines_of(steady.verdicts)};
    const auto harms = [](const Event& event) { return is_of_hop(event.deed) && event.deed != Deed::kPause; };
    if (std::ranges::any_of(steady.verdicts, &Verdict::suspect) &&
        std::ranges::none_of(history.events, harms))
      return Objection{"only a deed is suspected", lines_of(steady.verdicts)};
    if (!replacing) return std::nullopt;
    for (size_t nth = 0; nth < 2 * steady.moments.size(); ++nth) {
      const Nanos moment = steady.moments[nth / 2];
      const std::vector<Verdict> verdicts = play(history, course, logs, {moment, nth % 2 == 1}).verdicts;
      // A new verifier cannot read what a tap has lost since the old one read it, and may not ask at once.
      const bool evidence_lost = course.blindness && moment + kAsksWithin >= course.blindness->from;
      const auto objection = object_to(verdicts, history, course, logs, evidence_lost);
      if (!objection) continue;
      return Objection{"after a replacement, " + objection->rule,
                       fmt::format("at {} ms, from the {} checkpoint {}\n{}  instead of\n{}",
                                   moment / kMillisecond, nth % 2 == 1 ? "oldest" : "newest",
                                   objection->detail, lines_of(verdicts), lines_of(steady.verdicts))};
    }
    return std::nullopt;
  }

  size_t script_;
  size_t layout_;
  std::vector<Event> events_;
};

class Histories : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    Family::played = 0;
    Family::broken.clear();
  }

  void TearDown() override {
    fmt::print("{}: {} histories\n", all_scripts()[GetParam()].name, Family::played);
    for (const auto& [rule, count] : Family::broken) fmt::print("  {} break: {}\n", count, rule);
  }

  static void for_each_family(const auto& use) {
    for (size_t layout = 0; layout < all_layouts().size(); ++layout) use(Family(GetParam(), layout));
  }
};

TEST_P(Histories, OfAtMostOneEvent) {
  constexpr double kReplacedShare = 0.05;
  lab::Random random(GetParam());
  for_each_family([&](const Family& family) {
    for (size_t cut = 0; cut < kCuts; ++cut) {
      family.check(cut, {}, true);
      for (size_t event = 0; event < family.events(); ++event)
        family.check(cut, {event}, random.chance(kReplacedShare * static_cast<double>(effort())));
    }
  });
}

TEST_P(Histories, OfTwoEvents) {
  constexpr size_t kOneIn = 200;
  constexpr double kReplacedShare = 0.02;
  lab::Random random(GetParam());
  const double share = static_cast<double>(effort()) / kOneIn;
  for_each_family([&](const Family& family) {
    for (size_t first = 0; first < family.events(); ++first) {
      for (size_t second = first; second < family.events(); ++second) {
        if (random.chance(share))
          family.check(random.below(kCuts), {first, second}, random.chance(kReplacedShare));
      }
    }
  });
}

TEST_P(Histories, OfThreeEvents) {
  lab::Random random(GetParam());
  for_each_family([&](const Family& family) {
    for (size_t left = 200 * effort(); left > 0; --left) {
      std::vector<size_t> picks(3);
      for (size_t& pick : picks) pick = random.below(family.events());
      std::ranges::sort(picks);
      family.check(random.below(kCuts), picks, false);
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Each, Histories, testing::Range<size_t>(0, all_scripts().size()));

void check_by_name(std::string_view name, bool replacing) {
  std::vector<size_t> numbers;
  std::istringstream parts{std::string(name)};
  for (std::string part; std::getline(parts, part, '.');) numbers.push_back(std::stoul(part));
  ASSERT_GE(numbers.size(), 3);
  Family(numbers[0], numbers[1]).check(numbers[2], {numbers.begin() + 3, numbers.end()}, replacing);
}

TEST(OneHistory, N1221_EachDeedAmongCopiesOrGapsIsToldInItsOwnBlock) {
  for (const std::string_view name : kOnceWrong) {
    Family::broken.clear();
    check_by_name(name, false);
  }
}

TEST(OneHistory, K41_NoFindingIsOwedThatAGapMayExplain) {
  for (const std::string_view name : {"1.5.1.5.125.332", "5.2.0.0.141.173"}) {
    Family::broken.clear();
    check_by_name(name, true);
  }
}

TEST(OneHistory, N3000_AFunctionThatIsSilentAfterAStallIsNotVouchedFor) {
  for (const std::string_view name : {"5.8.2.16.357", "0.1.0.7.115.211"}) {
    Family::broken.clear();
    check_by_name(name, true);
  }
}

TEST(OneHistory, Open_K41_TheReferenceAgreesOnThreeEvents) {
  for (const std::string_view name : {"2.6.1.5.188.324", "5.11.0.1.204.336", "6.1.0.67.76.235",
                                      "6.4.0.17.128.353", "3.4.0.86.183.346", "0.6.0.54.90.196"}) {
    Family::broken.clear();
    EXPECT_NONFATAL_FAILURE(check_by_name(name, false), "finding");
  }
}

TEST(OneHistory, OnRequest) {
  const char* name = std::getenv("CW_HISTORY");
  if (name == nullptr) GTEST_SKIP() << "CW_HISTORY is not set";
  check_by_name(name, true);
}

}  // namespace
}  // namespace cw::verify::histories::histories_test
