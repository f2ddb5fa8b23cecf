#include "gateway/operator/port_poll.h"

#include <array>

#include "base/stages.h"
#include "survey.pb.h"
#include "tap/pull.h"

namespace cw::node {
namespace {

constexpr Nanos kPortsAnswerWait = 2 * kSecond;

constexpr std::array<std::string_view, 4> kPortStateNames{kPortIsWatched, "absent", "pending", "blind"};

using PortAnswers = std::map<std::string, Result<pb::PortStates>>;  // By tap.

pb::PortStates::Entry entry_in_state(pb::PortStates::State state, std::string why) {
  pb::PortStates::Entry entry;
  entry.set_state(state);
  entry.set_why(std::move(why));
  return entry;
}

// A tap has an entry for each of the set's points.
std::vector<pb::PortStates::Entry> entries_for(pb::Port port, const Result<pb::PortStates>& answer) {
  if (!answer)
    return {entry_in_state(pb::PortStates::PENDING, "it does not answer: " + answer.error().message)};
  port.clear_taps();
  const std::string row = port.SerializeAsString();
  std::vector<pb::PortStates::Entry> entries;
  for (const pb::PortStates::Entry& entry : answer->ports()) {
    if (entry.port().id() == port.id() && entry.port().SerializeAsString() == row &&
        pb::PortStates::State_IsValid(entry.state()))
      entries.push_back(entry);
  }
  if (entries.empty()) return {entry_in_state(pb::PortStates::PENDING, "it does not have this row yet")};
  return entries;
}

pb::PortInfo info_of(const pb::Port& port, const PortAnswers& answers) {
  pb::PortStates::Entry worst;
  if (port.taps().empty())
    worst = entry_in_state(pb::PortStates::BLIND, "the chain has no tap for its set on its server");
  for (const std::string& tap : port.taps()) {
    for (const pb::PortStates::Entry& entry : entries_for(port, answers.at(tap))) {
      if (entry.state() > worst.state())
        worst = entry_in_state(entry.state(), fmt::format("{}: {}", tap, entry.why()));
    }
  }
  pb::PortInfo info;
  *info.mutable_port() = port;
  info.set_state(std::string(kPortStateNames.at(worst.state())));
  info.set_why(worst.why());
  return info;
}

}  // namespace

void poll_ports(Runtime& runtime, const pb::Chain& chain, std::vector<pb::Port> ports,
                std::function<void(pb::PortList)> done) {
  std::set<std::string> taps;
  for (const pb::Port& port : ports) taps.insert(port.taps().begin(), port.taps().end());
  const auto answers = std::make_shared<PortAnswers>();
  const auto end_if_whole = std::make_shared<std::function<void()>>(
      [answers, awaited = taps.size(), ports = std::move(ports), done = std::move(done)] {
        if (answers->size() < awaited) return;
        pb::PortList list;
        for (const pb::Port& port : ports) *list.add_ports() = info_of(port, *answers);
        done(std::move(list));
      });
  if (taps.empty()) return (*end_if_whole)();
  pb::PortStates request;
  request.set_chain(chain.id());
  for (const pb::Tap* tap : taps_of(chain)) {
    if (taps.erase(tap->node()) == 0) continue;
    call<pb::PortStates>(runtime, tap->rpc_address(), tap::kPortStates, request, kPortsAnswerWait,
                         [answers, end_if_whole, node = tap->node()](Result<pb::PortStates> answer) {
                           answers->emplace(node, std::move(answer));
                           (*end_if_whole)();
                         });
  }
}

}  // namespace cw::node
