#include "gateway/operator/diagnosis.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/permissions.h"
#include "base/point.h"
#include "base/stages.h"
#include "base/verdict_text.h"

namespace cw::node {
namespace {

using Texts = std::vector<std::string>;
using Sample = pb::PointSurvey::Sample;
using Samples = std::map<uint64_t, Sample>;

constexpr size_t kFewestCompared = 3;

// A JSON string is also a TOML string.
std::string line_of(std::string_view key, const Texts& values) {
  Texts quoted;
  for (const std::string& value : values) quoted.push_back(nlohmann::json(value).dump());
  return fmt::format("{} = [{}]", key, fmt::join(quoted, ", "));
}

std::string turned(const pb::PointSurvey& found) {
  Result<Point> point = parse_point(found.point());
  if (!point) return found.point();
  point->direction =
      point->direction == Point::Direction::kRx ? Point::Direction::kTx : Point::Direction::kRx;
  return format_point(*point);
}

// A name that several have, as a request and its echo do, names none.
Samples by_name(const std::vector<Sample>& samples) {
  Samples named;
  std::set<uint64_t> repeated;
  for (const Sample& sample : samples) {
    if (!named.emplace(sample.name(), sample).second) repeated.insert(sample.name());
  }
  for (const uint64_t name : repeated) named.erase(name);
  return named;
}

// Whether the test holds for most of the packets that both have.
bool mostly(const Samples& first, const Samples& second, bool (*test)(const Sample&, const Sample&)) {
  size_t shared = 0;
  size_t passed = 0;
  for (const auto& [name, sample] : first) {
    const auto other = second.find(name);
    if (other == second.end()) continue;
    ++shared;
    passed += test(sample, other->second) ? 1 : 0;
  }
  return shared >= kFewestCompared && 2 * passed > shared;
}

bool is_later(const Sample& a, const Sample& b) { return a.time() > b.time(); }
bool has_lower_ttl(const Sample& a, const Sample& b) { return a.ttl() < b.ttl(); }

// One tap of the chain, and what it saw.
struct Post {
  int stage = 0;
  std::string where;
  std::array<std::string_view, 2> keys;  // Of its points in the chain's file, by side.
  const pb::TapSurvey* survey = nullptr;
  bool is_inline = false;

  // A line for each side on which `mend` changes a point.
  Texts lines(const std::function<std::string(const pb::PointSurvey&)>& mend) const {
    Texts lines;
    for (const bool leaves : {false, true}) {
      Texts points;
      bool differs = false;
      for (const pb::PointSurvey& found : survey->points()) {
        if (found.leaves() == leaves) differs |= points.emplace_back(mend(found)) != found.point();
      }
      if (differs) lines.push_back(line_of(keys[leaves ? 1 : 0], points));
    }
    return lines;
  }

  Samples samples(bool leaves, bool back = false) const {
    std::vector<Sample> all;
    add_samples(all, leaves, back);
    return by_name(all);
  }

  void add_samples(std::vector<Sample>& all, bool leaves, bool back) const {
    for (const pb::PointSurvey& found : survey->points()) {
      if (found.leaves() == leaves && is_back(found) == back)
        std::ranges::copy(found.samples(), std::back_inserter(all));
    }
  }

  static bool is_back(const pb::PointSurvey& found) {
    const Result<Point> point = parse_point(found.point());
    return point && point->back;
  }
};

class Diagnosis {
 public:
  Diagnosis(const pb::Chain& chain, const Surveys& surveys) : chain_(chain) {
    for (int stage = 0; stage <= exit_stage(chain); ++stage) {
      for (const pb::Tap* tap : taps_at(chain, stage)) add_post(stage, *tap, surveys.at(tap->node()));
    }
  }

  pb::ChainCheck run(const Told& told) && {
    for (const Post& post : posts_) {
      if (is_watched(post) && faces_right(post) && is_addressed(post)) check_traffic(post);
    }
    for (size_t at = 0; at < posts_.size() && result_.problems().empty(); ++at) check_link_to(posts_[at]);
    if (result_.problems().empty()) explain(told.findings);
    for (const std::string& where : result_.problems().empty() ? told.undecided : std::set<std::string>())
      tell("too_early", where,
           "new packets came out, which it may have held since before the chain began; check again in 33 s");
    if (result_.problems().empty()) {
      for (const auto& [where, reason] : told.unjudged)
        tell("not_judged", where.empty() ? "verifier" : where,
             fmt::format("some packets read `{}`, so a mistake may have been missed; check again",
                         name_of(reason)));
    }
    if (result_.problems().empty() && !told.is_whole)
      tell("no_answer", "verifier", "the verdicts of that time have not come");
    for (const Post& post : posts_) check_holds(post);
    return std::move(result_);
  }

 private:
  const pb::Function* function_at(int stage) const {
    return stage == 0 || stage == exit_stage(chain_) ? nullptr : &chain_.functions(stage - 1);
  }

  void add_post(int stage, const pb::Tap& tap, const Result<pb::TapSurvey>& survey) {
    Post post{stage, stage == 0 ? "tagger" : "exit", {stage == 0 ? "tagger_at" : "exit_at"}};
    if (!tap.name().empty()) post.keys = {"at"};
    if (const pb::Function* function = function_at(stage))
      post = {stage, function->name(), {"enters", "leaves"}};
    if (!tap.name().empty()) post.where += fmt::format("[{}]", tap.name());
    if (!survey)
      return tell("no_answer", post.where, fmt::format("{}: {}", tap.node(), survey.error().message));
    post.survey = &*survey;
    post.is_inline = tap.points().empty();
    for (const pb::PointSurvey& found : survey->points()) {
      pb::ChainCheck::Point& point = *result_.add_points();
      point.set_where(post.where);
      point.set_point(found.point());
      point.set_packets(found.packets());
    }
    posts_.push_back(std::move(post));
  }

  void tell(const char* kind, const std::string& where, std::string what, const Texts& lines = {}) {
    pb::ChainCheck::Problem& problem = *result_.add_problems();
    problem.set_kind(kind);
    problem.set_where(where);
    problem.set_what(std::move(what));
    problem.mutable_lines()->Add(lines.begin(), lines.end());
  }

  static Texts lines_for(const Post& post, const pb::PointSurvey& wrong) {
    return post.lines([&](const pb::PointSurvey& found) {
      return found.leaves() == wrong.leaves() && !found.mended().empty() ? found.mended() : found.point();
    });
  }

  bool is_watched(const Post& post) {
    const int before = result_.problems_size();
    for (const pb::PointSurvey& found : post.survey->points()) {
      if (found.missing())
        tell("missing_interface", post.where,
             fmt::format("its server has no interface for '{}'", found.point()), lines_for(post, found));
    }
    if (result_.problems_size() == before && !post.survey->unwatched().empty())
      tell("not_watched", post.where, post.survey->unwatched());
    return result_.problems_size() == before;
  }

  // Of the forward packets at all of a stage's taps. `step` leads past mirrors.
  Samples samples_beside(int stage, int step) const {
    do stage += step;
    while (function_at(stage) != nullptr && function_at(stage)->mirror());
    std::vector<Sample> all;
    for (const Post& post : posts_) {
      if (post.stage == stage) post.add_samples(all, step < 0 && stage > 0, false);
    }
    return by_name(all);
  }

  // A witness has one clock for both its sides. Between taps, only a TTL shows the order.
  bool faces_right(const Post& post) {
    for (const bool back : {false, true}) {
      const Samples own = post.samples(false, back);
      const char* what = nullptr;
      if (mostly(own, post.samples(true, back), is_later)) {
        what = "packets pass its `leaves` before its `enters`";
      } else if (!back && post.stage == 0 && mostly(own, samples_beside(0, 1), has_lower_ttl)) {
        what = "it sees packets after they have crossed the chain";
      } else if (!back && post.stage == exit_stage(chain_) &&
                 mostly(samples_beside(post.stage, -1), own, has_lower_ttl)) {
        what = "it sees packets before they cross the chain";
      } else {
        continue;
      }
      tell("swapped_directions", post.where, what, swapped_lines(post, back));
      return false;
    }
    return true;
  }

  // The sides trade their hooks, and each keeps its addresses.
  static Texts swapped_lines(const Post& post, bool back) {
    std::array<std::vector<Point>, 2> sides;
    for (const pb::PointSurvey& found : post.survey->points()) {
      const Result<Point> point = parse_point(found.point());
      if (point && point->back == back) sides[found.leaves() ? 1 : 0].push_back(*point);
    }
    std::array<size_t, 2> next{};
    return post.lines([&](const pb::PointSurvey& found) {
      Result<Point> point = parse_point(found.point());
      if (!point || point->back != back) return found.point();
      if (sides[0].size() != sides[1].size()) return turned(found);
      const size_t other_side = found.leaves() ? 0 : 1;
      Point other = sides[other_side][next[other_side]++];
      other.ends = point->ends;
      return format_point(other);
    });
  }

  bool is_addressed(const Post& post) {
    const int before = result_.problems_size();
    for (const pb::PointSurvey& found : post.survey->points()) {
      if (found.astray() == 0) continue;
      tell("wrong_address", post.where,
           fmt::format("{} of {} packets at '{}' were addressed otherwise", found.astray(), found.packets(),
                       found.point()),
           lines_for(post, found));
    }
    return result_.problems_size() == before;
  }

  bool has_traffic(int stage, bool leaves) const {
    return std::ranges::any_of(posts_, [&](const Post& post) {
      return post.stage == stage &&
             std::ranges::any_of(post.survey->points(), [&](const pb::PointSurvey& found) {
               return found.leaves() == leaves && found.packets() > 0;
             });
    });
  }

  // One instance may well be idle.
  void check_traffic(const Post& post) {
    for (const bool leaves : {false, true}) {
      if (has_traffic(post.stage, leaves) ||
          std::ranges::count(post.survey->points(), leaves, &pb::PointSurvey::leaves) == 0)
        continue;
      if (post.is_inline)
        return tell("no_traffic", post.where,
                    leaves ? "no packet came back from it; check its address, port and vni"
                           : "no packet reached its socket; send some, or else check the sender's address, "
                             "port and vni");
      return tell(
          "no_traffic", post.where,
          fmt::format(
              "no packet passed its `{}`; send some, or else check the interface, direction, port and vni",
              post.keys[leaves ? 1 : 0]));
    }
  }

  void check_link_to(const Post& post) {
    if (post.stage == 0 || is_routed_to(chain_, post.stage) ||
        !mostly(post.samples(false), samples_beside(post.stage, -1), has_lower_ttl))
      return;
    tell("routed_link", post.where, "packets reach it through a router",
         {post.stage == exit_stage(chain_) ? "exit_routed = true" : "routed = true"});
  }

  void check_holds(const Post& post) {
    if (post.survey->unheld().empty()) return;
    tell("cannot_hold", post.where,
         fmt::format("it holds no packet, since {}; remove that, or give `{}` a point further on",
                     post.survey->unheld(), post.keys[0]));
  }

  // The narrowest permission that would allow it, if a function did it.
  Texts permitting(const Finding& finding) const {
    const auto function = std::ranges::find(
        chain_.functions(), finding.where.substr(0, finding.where.find('[')), &pb::Function::name);
    if (function == chain_.functions().end() || finding.where.find('>') != std::string::npos) return {};
    if (finding.explained_by != 0) {
      Texts allow(function->allow().begin(), function->allow().end());
      for (const std::string& name : permission_names(finding.explained_by)) {
        std::erase_if(allow, [&](const std::string& narrower) { return narrower.starts_with(name); });
        allow.push_back(name);
      }
      return {line_of("allow", allow)};
    }
    if (finding.kind == Kind::kDrop) return {"may_drop = true"};
    return finding.kind == Kind::kInject ? Texts{"may_send = true"} : Texts();
  }

  // A witness names no permission for its first such packets, and a NAT's read as drops and injections too.
  // So a place that has a named one is asked for no wider one.
  void explain(std::span<const Finding> findings) {
    std::map<std::string, Permissions> named;
    for (const Finding& finding : findings) named[finding.where] |= finding.explained_by;
    std::map<std::pair<std::string, Kind>, Finding> sums;
    for (const Finding& finding : findings) {
      const uint8_t lacked = named[finding.where];
      if (lacked != 0 && finding.explained_by == 0) continue;
      const Finding first{.kind = finding.kind, .where = finding.where, .explained_by = lacked};
      sums.try_emplace({finding.where, lacked != 0 ? Kind() : finding.kind}, first).first->second.packets +=
          finding.packets + finding.sequels;
    }
    for (const auto& [key, sum] : sums) {
      const Texts lines = permitting(sum);
      // Its witness may name a narrower permission once it knows that the function drops.
      if (!lines.empty() && key.second == Kind::kInject && sums.contains({sum.where, Kind::kDrop})) continue;
      tell(lines.empty() ? "tampering" : "lacking_permission", sum.where,
           fmt::format("{} of its packets read `{}`", sum.packets, name_of(sum.kind)), lines);
    }
  }

  const pb::Chain& chain_;
  std::vector<Post> posts_;
  pb::ChainCheck result_;
};

}  // namespace

pb::ChainCheck diagnose(const pb::Chain& chain, const Surveys& surveys, const Told& told) {
  return Diagnosis(chain, surveys).run(told);
}

}  // namespace cw::node
