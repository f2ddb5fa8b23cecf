#include "tests/decide/world.h"

#include <algorithm>
#include <bit>

namespace cw::decide::test {
namespace {

class Stage {
 public:
  Stage(const Story& story, Random& random) : story_(story), random_(random), exit_(story.rules.size()) {
    for (int hop = 0; hop < exit_; ++hop) {
      out_.chain.push_back({hop % 2 == 0 ? Hop::kLink : Hop::kFunction, story.rules[hop], {hop}});
      for (int point = hop; hop % 2 == 0 && story.selective.contains(point - 1);) {
        out_.chain.back().from.push_back(point -= 2);
      }
    }
    if (story.mirrored >= 0) out_.chain.push_back({Hop::kMirror, {}, {story.mirrored}});
    out_.at.resize(out_.chain.size() + 1);
    spares_.resize(out_.chain.size());
  }

  History play() && {
    std::vector<Frame> sent = story_.sent;
    std::ranges::stable_sort(sent, {}, &Frame::at);
    for (int number = 0; Frame frame : sent) {
      frame.sent = number++;
      arrive(0, instance_at(0, frame), frame);
    }
    std::vector<std::vector<Frame>> entries(out_.chain.size());
    for (int point = 0; point < std::ssize(out_.at); ++point) {
      std::ranges::stable_sort(out_.at[point], {}, &Frame::at);
      const std::set<const Frame*> lost = trouble(point);
      for (Frame& frame : out_.at[point]) {
        frame.route = route_of(point, frame);
        for (int hop = point; hop < std::ssize(entries) && !lost.contains(&frame); ++hop) {
          if ((frame.route >> (hop - point) & 1) != 0) entries[hop].push_back(frame);
        }
      }
      if (point < std::ssize(entries)) cross(point, entries[point]);
    }
    std::ranges::stable_sort(out_.gaps, {}, &Gap::from);
    return std::move(out_);
  }

 private:
  struct Passage {
    Frame entry;
    Nanos left = 0;
    uint8_t to = 0;
  };

  uint8_t instance_at(int point, const Frame& frame) {
    const uint8_t instance = story_.steer(point, frame);
    for (int each = point; each <= point + (point % 2 == 1 && point < exit_); ++each) {
      Nanos& first = out_.first_sent_to.try_emplace({uint8_t(each), instance}, frame.at).first->second;
      first = std::min(first, frame.at);
    }
    return instance;
  }
  uint8_t bound_for(int hop, const Frame& entry) {
    return out_.chain[hop].kind == Hop::kFunction ? entry.source.instance : instance_at(hop + 1, entry);
  }

  void arrive(int point, uint8_t instance, Frame frame) {
    frame.source = {static_cast<uint8_t>(point), instance};
    frame.logged = true;
    frame.stalled_until = 0;
    out_.at[point].push_back(frame);
  }

  uint32_t route_of(int point, const Frame& frame) const {
    int hop = point;
    while (hop % 2 == 0 && story_.selective.contains(hop + 1) && mix(frame.flow, hop) % 2 == 0) hop += 2;
    return (hop < exit_ ? 1U << (hop - point) : 0) | (point == story_.mirrored ? 1U << (exit_ - point) : 0);
  }

  void harm(const Frame& frame, int hop) {
    if (frame.sent >= 0) out_.harmed_at.emplace(frame.sent, hop);
  }

  // Returns the packets that the point's taps do not pass on.
  std::set<const Frame*> trouble(int point) {
    std::set<const Frame*> lost;
    for (const Trouble& trouble : story_.troubles) {
      const bool is_everywhere = trouble.what >= Trouble::kNewKey;
      for (const auto& [source, first] : out_.first_sent_to) {
        if (source.point == point && (is_everywhere || source == trouble.source))
          suffer(source, trouble, lost);
      }
    }
    for (const auto& [source, first] : out_.first_sent_to) {
      if (source.point != point || story_.watched_from == 0) continue;
      suffer(source, {Trouble::kBlind, source, sec, story_.watched_from}, lost);
      out_.gaps.back().is_start = true;
    }
    return lost;
  }

  void suffer(Source source, const Trouble& trouble, std::set<const Frame*>& lost) {
    using enum Trouble::What;
    const Trouble::What what = trouble.what;
    Gap gap{source, Gap::kUnlogged, trouble.from, trouble.to, random_.odds(0.8) ? 0U : random_.pick(1, 3), 1};
    if (what == kNewKey) out_.rekeyed[source] = random_.in(trouble.from, trouble.to);
    for (Frame& frame : out_.at[source.point]) {
      if (frame.source != source || source != trouble.source || what == kNewKey) continue;
      if (frame.at < trouble.from || frame.at > trouble.to || !random_.odds(trouble.share)) continue;
      if (what == kStall) {
        frame.stalled_until = std::max(frame.stalled_until, trouble.to);
        continue;
      }
      harm(frame, source.point + std::countr_zero(std::max(route_of(source.point, frame), 1U)));
      ++gap.count;
      frame.logged &= what == kUnsent;
      if (what == kDead || what == kOverflow || what == kUnsent) {
        lost.insert(&frame);
      } else {
        out_.added.insert(frame.family);
      }
    }
    if (what == kBlind || what == kDead || what >= kNewKey) gap.count = Gap::kUnbounded;
    if (what == kDead || what == kOverflow) gap.kind = Gap::kRefused;
    if (what == kUnsent) gap.kind = Gap::kUnsent;
    gap.forgot = what == kNewKey;
    for (const Trouble& stall : story_.troubles) {
      const bool touches = stall.source == source && stall.from <= trouble.to && stall.to >= trouble.from;
      if (stall.what == kStall && touches) gap.to = std::max(gap.to, stall.to);
    }
    if (what != kStall && gap.count > 0) out_.gaps.push_back(gap);
  }

  // What an honest hop makes of a packet.
  Frame passed(int hop, Frame frame) const {
    const Rules& rules = out_.chain[hop].rules;
    const uint64_t some = mix(frame.flow, hop);
    if (rules.rewrites) {
      frame.digest = mix(story_.merges ? mix(frame.family, frame.connection) : frame.digest, hop);
      frame.connection = mix(frame.connection, hop);
    }
    const bool is_function = out_.chain[hop].kind == Hop::kFunction;
    frame.envelope = is_function ? some : (frame.envelope & rules.envelope) | (some & ~rules.envelope);
    frame.ttl -= some % (is_function ? 2 : rules.ttl_fall + 1);
    if (some % 4 == 0) frame.unpadded = 0;
    return frame;
  }

  void tweak(int hop, Frame& frame, const Frame& entry) {
    const Hop& shape = out_.chain[hop];
    const int how = shape.kind == Hop::kFunction ? 0 : random_.pick(entry.health == Health::kSpoilt, 3);
    if (how > 0 && entry.unpadded != 0) return void(frame.unpadded = entry.unpadded - 1);
    if (how == 0) frame.health = Health::kSpoilt;
    if (how == 1) frame.envelope ^= (random_.bits() & shape.rules.envelope) | uint64_t{1} << 63;
    if (how == 2) frame.ttl = entry.ttl + 1;
    if (how == 3) frame.ttl = entry.ttl - shape.rules.ttl_fall - 1;
  }

  void add_spare(int hop, uint8_t to, Frame frame) {
    out_.spares.push_back({frame.family, hop, std::exchange(frame.sent, -1)});
    out_.added.insert(frame.family);
    arrive(hop + 1, to, frame);
    spares_[hop].push_back(out_.at[hop + 1].back());
  }

  void cross(int hop, std::vector<Frame>& entries) {
    std::ranges::stable_sort(entries, {}, &Frame::at);
    std::vector<Passage> passages;
    for (const Frame& entry : entries) {
      const uint8_t to = bound_for(hop, entry);
      Act act = story_.act(hop, to, entry);
      if (act.what == Act::kTweak && hop % 2 == 1 && entry.health == Health::kSpoilt) act.what = Act::kPass;
      Frame exit = passed(hop, entry);
      // A tap's own stall is no part of a hold.
      exit.at = act.what == Act::kHold ? std::max(entry.at, entry.stalled_until) + act.delay
                                       : std::max(entry.at + act.delay, entry.stalled_until);
      const auto deed = [&](Kind kind, int last_hop) {
        out_.deeds.push_back({kind, hop, last_hop, entry, act});
        harm(entry, hop);
      };
      if (act.what == Act::kPass || act.what == Act::kModify || act.what == Act::kTweak)
        passages.push_back({entry, exit.at, to});
      switch (act.what) {
        case Act::kPass:
          arrive(hop + 1, to, exit);
          // No witness can tie the pieces of what it did not see.
          while (out_.chain[hop].rules.recuts && !entry.logged && random_.odds(0.6))
            arrive(hop + 1, to, {exit.at, random_.bits(), random_.bits(), exit.connection, exit.flow});
          break;
        case Act::kBlock:
          break;
        case Act::kDrop:
          deed(Kind::kDrop, hop);
          break;
        case Act::kHold:
          deed(Kind::kDrop, hop);
          [[fallthrough]];
        case Act::kReturn:
          add_spare(hop, to, exit);
          break;
        case Act::kModify:
          deed(Kind::kModify, hop);
          exit.digest = random_.bits();
          exit.family = random_.bits();
          exit.sent = -1;
          arrive(hop + 1, to, exit);
          break;
        case Act::kTweak:
          deed(Kind::kModify, hop);
          tweak(hop, exit, entry);
          add_spare(hop, to, exit);
          break;
        case Act::kReroute:
        case Act::kLeadRound:
          deed(Kind::kReroute, act.last_hop);
          exit.digest = entry.digest;
          exit.connection = entry.connection;
          add_spare(act.last_hop, instance_at(act.last_hop + 1, entry), exit);
          break;
      }
    }
    for (const Addition& addition : story_.additions) {
      if (addition.hop == hop) add(addition, entries);
    }
    // The limit goes by bytes: a spare copy of a later packet overtakes as that packet would. It may take an
    // earlier copy's place, and leave that one to overtake.
    std::vector<Passage> overtakers;
    for (const Frame& spare : spares_[hop]) {
      const auto latest = std::find_if(entries.rbegin(), entries.rend(), [&](const Frame& entry) {
        return entry.at <= spare.at + 3700 * ms &&
               (out_.chain[hop].rules.rewrites ? entry.family == spare.family : entry.digest == spare.digest);
      });
      if (latest != entries.rend()) overtakers.push_back({*latest, spare.at});
    }
    for (const Passage& passage : passages) check_limit(hop, passage, overtakers);
  }

  void add(const Addition& addition, const std::vector<Frame>& entries) {
    const int hop = addition.hop;
    Frame frame = fresh_frame(addition.at, random_);
    if (addition.copy_of >= 0 && !entries.empty()) {
      const Frame& entry = entries[addition.copy_of % entries.size()];
      frame = passed(hop, entry);
      frame.at += addition.after;
      frame.sent = -1;
      out_.copied.insert(frame.family);
      add_spare(hop, bound_for(hop, entry), frame);
    } else {
      arrive(hop + 1, instance_at(hop + (out_.chain[hop].kind != Hop::kFunction), frame), frame);
    }
    if (!out_.chain[hop].rules.may_send)
      out_.deeds.push_back({Kind::kInject, hop, hop, out_.at[hop + 1].back()});
  }

  void check_limit(int hop, const Passage& passage, const std::vector<Passage>& spares) {
    const Rules& rules = out_.chain[hop].rules;
    const bool is_overtaken =
        std::ranges::count_if(spares, [&](const Passage& spare) {
          return spare.entry.at > passage.entry.at && spare.left + 400 * ms < passage.left;
        }) >= 3;
    if (!is_overtaken && (!rules.may_drop || passage.left - passage.entry.at <= rules.patience)) return;
    out_.spares.push_back({passage.entry.family, hop, passage.entry.sent});
    out_.added.insert(passage.entry.family);
    if (rules.may_drop) out_.overdue.insert(passage.entry.sent);
    if (!rules.may_drop && !rules.may_send) ++out_.overtaken;
  }

  const Story& story_;
  Random& random_;
  int exit_;  // The point, and the mirror's hop.
  History out_;
  std::vector<std::vector<Frame>> spares_;  // By the hop that they leave.
};

// Every edge takes one unit, from node 0 to node 1.
class Network {
 public:
  int add_node() { return from_.emplace_back(), static_cast<int>(from_.size()) - 1; }
  void link(int a, int b) {
    from_[a].push_back(edges_.size());
    edges_.push_back({b, 1});
    from_[b].push_back(edges_.size());
    edges_.push_back({a, 0});
  }
  bool push_one() {
    seen_.assign(from_.size(), false);
    return push(0);
  }

 private:
  struct Edge {
    int to = 0;
    int room = 0;
  };

  bool push(int node) {
    if (node == 1) return true;
    seen_[node] = true;
    for (const size_t edge : from_[node]) {
      if (edges_[edge].room == 0 || seen_[edges_[edge].to] || !push(edges_[edge].to)) continue;
      --edges_[edge].room;
      ++edges_[edge ^ 1].room;
      return true;
    }
    return false;
  }

  std::vector<Edge> edges_;
  std::vector<std::vector<size_t>> from_{2};
  std::vector<bool> seen_;
};

}  // namespace

History play(const Story& story, Random& random) { return Stage(story, random).play(); }

bool can_all_pass(const History& history, uint64_t family, const std::vector<bool>& vouched, Nanos slack) {
  const int exit = static_cast<int>(history.chain.size()) - (history.chain.back().kind == Hop::kMirror);
  Network network;
  std::vector<std::pair<const Frame*, int>> above;  // With the node by which each is left.
  int wanted = 0;
  for (int point = 0; point <= exit; ++point) {
    for (const Frame& frame : history.at[point]) {
      if (frame.family != family || !frame.logged) continue;
      const int in = network.add_node();
      const int out = network.add_node();
      network.link(in, out);
      if (point == 0 && vouched[frame.sent]) network.link(0, in), ++wanted;
      if (point == exit || history.chain[point].rules.may_drop) network.link(out, 1);
      for (const auto& [entry, node] : above) {
        const int step = point - 1 - entry->source.point;
        if (step < 0 || (entry->route >> step & 1) == 0) continue;
        const bool is_alike = history.chain[point - 1].rules.rewrites || entry->digest == frame.digest;
        if (is_alike && std::max(frame.at, frame.stalled_until) >= entry->at - slack &&
            frame.at <= std::max(entry->at, entry->stalled_until) + 3 * sec + slack) {
          network.link(node, in);
        }
      }
      above.emplace_back(&frame, out);
    }
  }
  while (wanted > 0 && network.push_one()) --wanted;
  return wanted == 0;
}

}  // namespace cw::decide::test
