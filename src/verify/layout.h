#pragma once

#include <algorithm>
#include <ranges>
#include <string>
#include <vector>

#include "base/permissions.h"
#include "base/verdict.h"
#include "chain.pb.h"
#include "verify/recover/shape.h"

namespace cw::verify {

// The points and hops of a chain, and their names in verdicts.
class Layout {
 public:
  explicit Layout(const pb::Chain& chain) {
    for (const pb::Function& function : chain.functions())
      functions_.push_back({function.name(), function.may_drop(), function.may_send(),
                            (permissions_of(function) & kNat) != 0, function.mirror()});
    for (const auto& [id, tap, has_siblings] : recover::sources_of(chain))
      sources_.push_back({id, tap->name(), has_siblings});
  }

  struct Source {
    decide::Source id;
    std::string name;  // Of its instance, if that has one.
    bool has_siblings;
  };
  const std::vector<Source>& sources() const { return sources_; }  // By index.

  size_t points() const { return 2 * functions_.size() + 2; }
  size_t exit() const { return points() - 1; }

  // A hop is named by its upstream point. The odd ones are functions, and the even ones links.
  static bool is_function(size_t hop) { return hop % 2 == 1; }
  bool may_drop(size_t hop) const { return is_function(hop) && functions_[hop / 2].may_drop; }
  bool may_send(size_t hop) const { return is_function(hop) && functions_[hop / 2].may_send; }

  // Whether a packet may have other addresses there than the tagger saw.
  bool translates(size_t hop) const { return is_function(hop) && functions_[hop / 2].translates; }
  bool is_behind_nat(size_t point) const {
    return std::ranges::any_of(functions_ | std::views::take(point / 2), &Function::translates);
  }

  std::string tap_name(size_t point) const {
    return point == 0 ? "tagger" : point >= exit() ? "exit" : functions_[(point - 1) / 2].name;
  }

  std::string hop_name(size_t hop) const {
    return is_function(hop) ? tap_name(hop) : sender_name(hop) + ">" + tap_name(hop + 1);
  }

  // With its instance's, as in "ids[b]".
  std::string source_name(decide::Source source) const {
    const auto found = std::ranges::find(sources_, source, &Source::id);
    return tap_name(source.point) +
           (found == sources_.end() || found->name.empty() ? "" : "[" + found->name + "]");
  }

  // The same for a hop that begins or ends at this source.
  std::string hop_name(size_t hop, decide::Source end) const {
    if (is_function(hop)) return source_name({static_cast<uint8_t>(hop), end.instance});
    return end.point <= hop ? source_name(end) + ">" + tap_name(hop + 1)
                            : sender_name(hop) + ">" + source_name(end);
  }

  bool names_function(std::string_view where) const {
    return std::ranges::count(functions_, where, &Function::name) > 0 ||
           std::ranges::any_of(sources_, [&](const Source& each) {
             return each.id.point > 0 && each.id.point < exit() && source_name(each.id) == where;
           });
  }

  // A rerouted packet entered `hop` and came out of `last_hop`. It is named by the functions that it skipped.
  std::string where(Kind kind, size_t hop, size_t last_hop) const {
    if (kind != Kind::kReroute) return hop_name(hop);
    std::string skipped;
    for (size_t function = hop | 1; function <= last_hop; function += 2) {
      if (!functions_[function / 2].mirror) skipped += (skipped.empty() ? "" : ",") + tap_name(function);
    }
    return skipped;
  }

 private:
  std::string sender_name(size_t link) const {
    while (link > 0 && functions_[link / 2 - 1].mirror) link -= 2;
    return tap_name(link);
  }

  struct Function {
    std::string name;
    bool may_drop;
    bool may_send;
    bool translates;
    bool mirror;
  };

  std::vector<Function> functions_;
  std::vector<Source> sources_;
};

}  // namespace cw::verify
