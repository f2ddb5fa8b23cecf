#include "lab/rig/network_rig.h"

#include <numeric>

#include "base/legs.h"
#include "base/verdict_text.h"
#include "lab/traffic/frame.h"
#include "lab/traffic/rewrite.h"
#include "packet/vxlan.h"
#include "tap/tagger_settings.h"

namespace cw::lab {
namespace {

constexpr ChainId kChain = 1;
constexpr Nanos kService = 20 * kMicrosecond;
constexpr Nanos kSlack = 20 * kMillisecond;  // For the drift of the taps' wall clocks.

std::string letter(int instance) {
  return static_cast<char>('a' + instance % 26) + (instance < 26 ? "" : std::to_string(instance / 26));
}
std::string node_at(int stage, int instance) { return sim_tap_name(stage) + letter(instance); }

std::string new_key(Random& random) { return Key{}.derive(std::to_string(random.bits())).to_bytes(); }

// Lowers the TTL, and sets the sender's Ethernet address.
void route(std::vector<uint8_t>& datagram, int router) {
  const std::span<uint8_t> frame = std::span(datagram).subspan(packet::kVxlanSize);
  frame[2 * packet::kLinkAddressSize - 1] = router;
  --frame[kIpAt + 8];
  fix_checksums(frame);
}

// A tagger runs inline, since its holds must reach the packets. A stand-in keeps its points in the settings.
pb::Chain as_told_to(const std::string& node, pb::Chain settings) {
  for (pb::Tap* tap : mutable_taps_at(settings, 0)) {
    if (tap->node() != node || tap->points().empty()) continue;
    tap->mutable_points()->Swap(settings.add_more_taggers()->mutable_points());
    break;
  }
  return settings;
}

}  // namespace

NetworkRig::NetworkRig(uint64_t seed, std::vector<Stage> stages, double rate)
    : world_(seed),
      random_(seed),
      mix_(rate, scramble(seed, 1)),
      settings_(tap::default_chain(kChain, Key{}.derive(std::to_string(seed)))) {
  settings_.set_vni(kChain);
  for (Stage& stage : stages) stages_.push_back({std::move(stage)});
  for (int stage = 1; stage < last_stage(); ++stage) {
    pb::Function& function = *settings_.add_functions();
    function.set_name(stages_[stage].name);
    function.set_may_drop(stages_[stage].blocks > 0);
    function.set_routed(stages_[stage].routed);
    function.set_mirror(stages_[stage].mirror);
    function.mutable_select()->Add(stages_[stage].select.begin(), stages_[stage].select.end());
    if (stages_[stage].proxies.empty()) continue;
    for (const char* verb : {"drop ", "send "}) function.add_allow(verb + stages_[stage].proxies);
  }
  settings_.set_exit_routed(stages_.back().routed);
  for (int stage = 0; stage <= last_stage(); ++stage) {
    std::vector<int>& all = stages_[stage].steered = std::vector<int>(stages_[stage].instances);
    std::iota(all.begin(), all.end(), 0);
    set_instances(stage, all);
  }
  ledger_.now = [this] { return world_.now() + wall_offset_; };
  verifier_ = &world_.add_stopped("verifier:1", [this](sim::Process& process) {
    auto program = std::make_shared<SimVerifier>(process, ledger_);
    program->assign(verifier_record_);
    return program;
  });
  wall_offset_ = verifier_->wall() - world_.now();
  settings_.set_added_at(ledger_.now());
  publish(0);
  verifier_record_ = record_;
  verifier_->start();
  world_.run_for(kSecond);
  mix_start_ = world_.now();
}

void NetworkRig::set_instances(int stage, const std::vector<int>& instances) {
  auto& more = *(stage == 0              ? settings_.mutable_more_taggers()
                 : stage == last_stage() ? settings_.mutable_more_exits()
                                         : settings_.mutable_functions(stage - 1)->mutable_more_witnesses());
  for (more.Clear(); more.size() + 1 < std::ssize(instances);) more.Add();
  for (size_t listed = 0; pb::Tap * tap : mutable_taps_at(settings_, stage)) {
    const int instance = instances[listed++];
    tap->Clear();
    tap->set_node(node_at(stage, instance));
    tap->set_rpc_address(tap->node() + ":1");
    tap->set_instance(instance);
    if (instances != std::vector{0}) tap->set_name(letter(instance));
    for (const bool back : {false, true}) {
      if (!faces(stage, instance, back) || (stage == 0 && stages_[0].ways == Stage::kOne)) continue;
      tap->add_points(back ? "eth1:tx back" : "eth0:tx");
      if (stage > 0 && stage < last_stage()) tap->add_return_points(back ? "eth0:rx back" : "eth1:rx");
    }
  }
}

bool NetworkRig::faces(int stage, int instance, bool back) const {
  if (stages_[0].ways == Stage::kOne) return !back;
  return stages_[0].ways == Stage::kTogether || stage % last_stage() != 0 || instance != (back ? 0 : 1);
}

int NetworkRig::next_stage(int stage, bool back) const {
  const int next = back ? (stage + last_stage() - 1) % last_stage() : stage + 1;
  return next == 0 ? last_stage() : next;
}

int NetworkRig::stage_before(int stage, bool back) const {
  return back ? (stage + 1) % last_stage() : stage - 1;
}

bool NetworkRig::passes(int stage, const Connection& packet, bool back) const {
  return !stages_[stage].mirror && stages_[stage].selection.has(packet, {back});
}

// As a tagger in the kernel does.
static void tell_of_removal(SimTap& tagger, Nanos now) {
  tagger.tap().add_lapse({tap::Lapse::Kind::kRemoved, tap::Side::kIn, now, now + 3600 * kSecond, 0, kChain});
}

// As a replica of group 0 would date a change for the verifier.
pb::Chain::Made NetworkRig::made_now() const {
  pb::Chain::Made made;
  made.set_after(verifier_->now() - 75 * kMillisecond);
  made.set_by(verifier_->now());
  return made;
}

sim::Process& NetworkRig::tap(int stage, int instance) {
  sim::Process*& process = taps_[{stage, instance}];
  if (process != nullptr) return *process;
  using enum tap::Role;
  const tap::Role role = stage == 0 ? kTagger : stage == last_stage() ? kExit : kWitness;
  const auto boot = [=, this, remembered = false](sim::Process& booted) mutable {
    auto program = std::make_shared<SimTap>(
        booted, role, node_at(stage, instance),
        [=, this](const SimTap::Sent& sent) { leave_tagger(instance, sent.datagram); });
    pb::Chain settings = as_told_to(node_at(stage, instance), settings_);
    settings.set_remembered(std::exchange(remembered, true));
    program->set_chain(settings);
    if (stage == 0 && settings.removed()) tell_of_removal(*program, booted.now());
    return program;
  };
  process = &world_.add(node_at(stage, instance) + ":1", boot);
  process->set_drift(random_.between(-50, 50));
  return *process;
}

void NetworkRig::publish(Nanos verifier_lag) {
  record_change(record_, settings_, ledger_.now());
  for (int stage = 0; stage <= last_stage(); ++stage) {
    for (const pb::Tap* listed : taps_at(settings_, stage)) tap(stage, static_cast<int>(listed->instance()));
  }
  for (const auto& [where, process] : taps_) {
    if (process->up() && !deaf_.contains(where))
      process->program<SimTap>()->set_chain(as_told_to(std::apply(node_at, where), settings_));
  }
  world_.after(verifier_lag, [this] {
    verifier_record_ = record_;
    if (verifier_->up())
      verifier_->after(0, [this] { verifier_->program<SimVerifier>()->assign(verifier_record_); });
  });
}

void NetworkRig::list(int stage, const std::vector<int>& instances, Nanos verifier_lag) {
  set_instances(stage, instances);
  settings_.set_instances_version(settings_.instances_version() + 1);
  *settings_.mutable_made() = made_now();
  publish(verifier_lag);
  settings_.clear_made();
}

void NetworkRig::change(const std::function<void(pb::Chain&)>& edit, Nanos verifier_lag) {
  settings_.set_version(settings_.version() + 1);
  const bool rewrote = rewrites_fields(settings_);
  edit(settings_);
  if (rewrites_fields(settings_) != rewrote) settings_.set_key(new_key(random_));  // As group 0 does.
  publish(verifier_lag);
}

void NetworkRig::set_deaf(int stage, int instance, bool is_deaf) {
  is_deaf ? void(deaf_.emplace(stage, instance)) : void(deaf_.erase({stage, instance}));
  publish(0);
}

void NetworkRig::remove() {
  settings_.set_removed(true);
  settings_.set_removed_at(ledger_.now());
  *settings_.mutable_removal_made() = made_now();
  publish(0);
  for (const pb::Tap* listed : taps_at(settings_, 0)) {
    sim::Process& tagger = tap(0, static_cast<int>(listed->instance()));
    tell_of_removal(*tagger.program<SimTap>(), tagger.now());
  }
}

void NetworkRig::change_key() {
  change([this](pb::Chain& chain) { chain.set_key(new_key(random_)); });
}

void NetworkRig::run_traffic(Nanos time) {
  const Nanos end = world_.now() + time;
  while (mix_.next_time() < end - mix_start_) {
    world_.run_for(std::max<Nanos>(0, mix_start_ + mix_.next_time() - world_.now()));
    send(make_flight(mix_.next()));
  }
  world_.run_for(end - world_.now());
}

NetworkRig::Flight NetworkRig::make_flight(const Offer& offer) {
  std::vector<uint8_t> datagram(packet::kVxlanSize + offer.size);
  packet::write_vxlan(datagram.data(), kChain);
  write_frame(offer, ++serial_, datagram.data() + packet::kVxlanSize);
  return flight_of(std::move(datagram));
}

NetworkRig::Flight NetworkRig::flight_of(std::vector<uint8_t> datagram) {
  const Connection connection = packet::parse(Bytes(datagram).subspan(packet::kVxlanSize)).connection;
  const auto deed = std::ranges::find(deeds_, connection, &Done::connection);
  if (deed != deeds_.end())
    return {std::move(datagram), connection, deed->is_over ? nullptr : &*deed, deed->back};
  const bool back =
      stages_[0].ways != Stage::kOne && scramble(connection.src_port, connection.dest_port) % 2 == 0;
  return {std::move(datagram), connection, nullptr, back};
}

Offer NetworkRig::offer_of_deed(size_t number, bool back) {
  Offer offer{.src = 0xc6130001,
              .dest = 0xc6130002,
              .src_port = static_cast<uint16_t>(number),
              .dest_port = 53,
              .size = 90};
  if (back) std::swap(offer.src_port, offer.dest_port);
  return offer;
}

void NetworkRig::tamper(Deed deed) {
  const Offer offer = offer_of_deed(deeds_.size() + 1, deed.back);
  deeds_.push_back({deed, offer.connection(), world_.now()});
  Flight flight = make_flight(offer);
  if (deed.kind != Kind::kInject) return send(flight);
  deed.inside ? leave_function(deed.stage, flight.deed->to = choose(deed.stage, flight), flight)
              : cross_link(deed.stage, 0, std::move(flight));
}

void NetworkRig::follow_last_deed() {
  deeds_.back().is_over = true;
  send(make_flight(offer_of_deed(deeds_.size(), deeds_.back().back)));
}

void NetworkRig::send_heartbeat() {
  if (!heartbeat_)
    heartbeat_ =
        make_flight({.src = 0xc6130004, .dest = 0xc6130002, .src_port = 7, .dest_port = 7, .size = 90});
  send(*heartbeat_);
}

void NetworkRig::answer_from(int stage) {
  Flight flight =
      make_flight({.src = 0xc6130003, .dest = 0xc6130002, .src_port = 9, .dest_port = 9, .size = 90});
  flight.back = true;
  flight.maker = stage;
  leave_function(stage, choose(stage, flight), flight);
}

void NetworkRig::reject_at(int stage) {
  std::vector<uint8_t> datagram = make_flight({.src = 0xc6130003, .dest = 0xc6130002, .size = 90}).datagram;
  const std::span<uint8_t> frame = std::span(datagram).subspan(packet::kVxlanSize);
  frame[kIpAt + 9] = packet::kIcmp;
  frame[kIpAt + 20] = 3;  // Unreachable.
  fix_checksums(frame);
  const Flight flight = flight_of(std::move(datagram));
  leave_function(stage, choose(stage, flight), flight);
}

int NetworkRig::choose(int stage, const Flight& flight) const {
  const std::vector<int>& steered = stages_[stage].steered;
  const int chosen = steered[scramble(flight.connection.src_port, stage) % steered.size()];
  return faces(stage, chosen, flight.back) ? chosen : 1 - chosen;
}

void NetworkRig::send(const Flight& flight) {
  ++sent_;
  const int instance = choose(0, flight);
  SimTap* tagger = settings_.removed() ? nullptr : tap(0, instance).program<SimTap>();
  const tap::Arrival arrival{
      .datagram = flight.datagram, .time = tap(0, instance).now(), .back = flight.back};
  tagger != nullptr ? tagger->handle(tap::Side::kIn, {&arrival, 1}) : leave_tagger(instance, flight.datagram);
}

void NetworkRig::leave_tagger(int instance, Bytes datagram) {
  const Flight flight = flight_of({datagram.begin(), datagram.end()});
  cross_link(next_stage(0, flight.back), instance, flight);
}

void NetworkRig::cross_link(int stage, int from, Flight flight) {
  int next = next_stage(stage, flight.back);
  if (!stages_[stage].selection.has(flight.connection, {flight.back}))
    return cross_link(next, from, std::move(flight));
  const bool is_forged_here =
      flight.deed != nullptr && flight.deed->kind == Kind::kInject && flight.deed->stage == stage;
  if (stages_[stage].mirror && !is_forged_here) cross_link(next, from, flight);
  const int to = choose(stage, flight);
  if (Done* deed = flight.deed; deed != nullptr && deed->stage == stage) {
    deed->from = from;
    deed->to = to;
    if (deed->kind == Kind::kDrop && !deed->inside) return;
    if (deed->kind == Kind::kReroute) {
      while (!passes(next, flight.connection, flight.back)) next = next_stage(next, flight.back);
      return cross_link(next, from, std::move(flight));
    }
    if (deed->kind == Kind::kModify && !deed->inside)
      deed->routes ? route(flight.datagram, 0xfe) : alter_frame(flight.datagram);
  }
  // Forward, this link leads to the stage that an answer comes from.
  int end = flight.back && !stages_[stage].mirror ? stage_before(stage, true) : stage;
  while (end != stage && end != flight.maker && !passes(end, flight.connection, true))
    end = stage_before(end, true);
  if (stages_[end == 0 ? last_stage() : end].routed) route(flight.datagram, 0xff);
  const LinkSettings way{.delay = (50 + 30 * to) * kMicrosecond + (flight.back ? back_delay_ : 0),
                         .jitter = 80 * kMicrosecond};
  const int arm = to / 16 * 32 + to % 16 + (flight.back ? 16 : 0);
  Link& link = stages_[stage].links.try_emplace(arm, way, scramble(stage, arm)).first->second;
  const Nanos delay = link.arrival(world_.now()) - world_.now();
  if (is_copying_ && stage == last_stage() && flight.deed == nullptr) {
    ++copies_;
    Flight copy = flight;
    for (int router = 0; router < copys_routers_; ++router) route(copy.datagram, 0xfd);
    world_.after(delay + copy_lags_, [=, this] { arrive(stage, 1 - to, copy); });
  }
  world_.after(delay,
               [=, this, flight = std::move(flight)]() mutable { arrive(stage, to, std::move(flight)); });
}

void NetworkRig::arrive(int stage, int instance, Flight flight) {
  watch(stage, instance, tap::Side::kIn, flight);
  const Running& function = stages_[stage];
  const auto does = [&, deed = flight.deed](Kind kind) {
    return deed != nullptr && deed->inside && deed->stage == stage && deed->kind == kind;
  };
  if (stage == last_stage() || function.mirror || does(Kind::kDrop) ||
      (flight.deed == nullptr && random_.chance(function.blocks)))
    return;
  if (does(Kind::kModify) ||
      (!function.proxies.empty() && parse_selector(function.proxies)->fits(flight.connection, {flight.back})))
    alter_frame(flight.datagram);
  leave_function(stage, instance, std::move(flight));
}

void NetworkRig::leave_function(int stage, int instance, Flight flight) {
  route(flight.datagram, stage * 16 + instance);
  world_.after(kService, [=, this, flight = std::move(flight)] {
    watch(stage, instance, tap::Side::kOut, flight);
    cross_link(next_stage(stage, flight.back), instance, flight);
  });
}

void NetworkRig::watch(int stage, int instance, tap::Side side, const Flight& flight) {
  sim::Process& process = tap(stage, instance);
  const tap::Arrival arrival{.datagram = flight.datagram, .time = process.now(), .back = flight.back};
  if (process.up()) process.program<SimTap>()->tap().watch(side, {&arrival, 1}, process.now());
}

std::string NetworkRig::name_at(int stage, int instance) const {
  return stages_[stage].name + (instance < 0 ? "" : "[" + letter(instance) + "]");
}

// A finding need not name an instance, but may name no wrong one.
bool NetworkRig::explains(const Done& deed, const Finding& finding) const {
  int nearest = stage_before(deed.stage, deed.back);
  while (stages_[nearest].mirror) nearest = stage_before(nearest, deed.back);
  int sender = nearest;
  while (!passes(sender, deed.connection, deed.back)) sender = stage_before(sender, deed.back);
  const auto fits = [&](Kind kind, const std::string& where) {
    const auto is_link = [&](int from, int to) {
      return where == name_at(sender, from) + ">" + name_at(deed.stage, to) ||
             where == name_at(nearest, -1) + ">" + name_at(deed.stage, to);
    };
    if (kind != deed.kind) return false;
    if (deed.inside) return where == name_at(deed.stage, -1) || where == name_at(deed.stage, deed.to);
    return kind == Kind::kReroute ? where.starts_with(stages_[deed.stage].name)
                                  : is_link(-1, -1) || is_link(deed.from, -1) || is_link(-1, deed.to);
  };
  if (finding.connection && finding.connection != deed.connection) return false;
  return fits(finding.kind, finding.where) ||
         std::ranges::any_of(finding.others,
                             [&](const Alternative& each) { return fits(each.kind, each.where); });
}

bool NetworkRig::account_for(const Finding& finding) {
  uint32_t left = finding.packets;
  for (Done& deed : deeds_) {
    if (!explains(deed, finding)) continue;
    if (left > 0 && !std::exchange(deed.found, true)) --left;
    if (left == 0) return true;
  }
  return false;
}

NetworkRig::Report NetworkRig::finish() {
  world_.run_for(20 * kSecond);
  Report report{.sent = sent_, .unlabelled_copies = copies_};
  std::set<std::tuple<LogId, uint64_t, uint64_t>> blocks;
  std::vector<const Finding*> findings;
  for (const Verdict& verdict : verdicts()) {
    if (!blocks.emplace(verdict.log, verdict.flow, verdict.block).second)
      report.wrongs.push_back("told twice: " + format_line("", verdict, false));
    report.in_blocks += verdict.flow == kStrayFlow ? 0 : verdict.packets;
    for (const Finding& finding : verdict.findings) {
      const uint64_t packets = finding.packets + finding.sequels;
      if (finding.switched && finding.kind == Kind::kInject && packets <= report.unlabelled_copies) {
        report.unlabelled_copies -= packets;
        continue;
      }
      findings.push_back(&finding);
      if (finding.packets > 0)
        report.findings.push_back(fmt::format("{} {}", name_of(finding.kind), finding.where));
    }
  }
  // Those that say most choose their deeds first.
  std::ranges::stable_sort(
      findings, {}, [](const Finding* each) { return std::pair(!each->connection, each->others.size()); });
  for (const Finding* finding : findings) {
    if (!account_for(*finding)) report.wrongs.push_back("not done: " + format_findings({*finding}));
  }
  for (const Done& deed : deeds_) {
    const bool is_flagged = std::ranges::any_of(verdicts(), [&](const Verdict& verdict) {
      const Nanos time = deed.time + wall_offset_;
      return verdict.outcome != Outcome::kClean && !verdict.intact && verdict.first_time - kSlack <= time &&
             time <= verdict.last_time + kSlack;
    });
    const auto is_its_sequel = [&](const Finding* each) { return each->connection && explains(deed, *each); };
    if (!deed.found && std::ranges::none_of(findings, is_its_sequel)) report.hidden.push_back(deed);
    if (is_flagged || (deed.found && deed.kind == Kind::kInject)) continue;
    report.wrongs.push_back(fmt::format("untold: {} before stage {} at {} ms", name_of(deed.kind), deed.stage,
                                        deed.time / kMillisecond));
  }
  if (lag() > 3 * kSecond) report.wrongs.emplace_back("the chain is still behind");
  return report;
}

double NetworkRig::clean_share(Nanos from, Nanos to) const {
  double all = 0;
  double clean = 0;
  for (const Verdict& verdict : verdicts()) {
    if (verdict.first_time < from + wall_offset_ || verdict.last_time > to + wall_offset_) continue;
    all += verdict.packets;
    clean += verdict.outcome == Outcome::kClean ? verdict.packets : 0;
  }
  return all == 0 ? 0 : clean / all;
}

Nanos NetworkRig::lag() {
  const VerdictSink::Completeness& completeness = ledger_.chains.at(kChain).completeness;
  return completeness ? verifier_->now() - std::max(completeness(), Nanos{0}) : kForever;
}

}  // namespace cw::lab
