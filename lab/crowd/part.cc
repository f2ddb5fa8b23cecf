#include "lab/crowd/part.h"

#include <deque>

#include "access/identity.h"
#include "lab/crowd/orchestrator.h"
#include "lab/crowd/played_verifier.h"
#include "node/run_node.h"
#include "os/files.h"

namespace cw::crowd {
namespace {

// A real tap confirms a change only once its disk has it, which costs group 0 another sync.
control::AgentHooks tap_hooks(Runtime& runtime, pb::NodeSpec::Role role, const Scoreboard& scores) {
  constexpr Nanos kTimeToSave = 2 * kMillisecond;
  control::AgentHooks hooks;
  hooks.on_chain = [role, &scores](const pb::ChainRecord& record) {
    Scoreboard::Row& row = scores.row(record.chain().id());
    row.reached_a_tap = true;
    if (role == pb::NodeSpec::TAGGER) row.ports_at_tagger = sum_of_ports(record.chain());
    if (role == pb::NodeSpec::EXIT) row.ports_at_exit = sum_of_ports(record.chain());
  };
  hooks.save = [&runtime](const std::string& /*cache*/, std::function<void(const Status&)> done) {
    runtime.after(kTimeToSave, [done = std::move(done)] { done({}); });
  };
  return hooks;
}

}  // namespace

Status play_part(const Shape& shape, const node::DataFolder& data, size_t part) {
  // One thread makes both ends of all the handshakes within its servers, so they cannot start at once.
  constexpr Nanos kBetweenStarts = kMillisecond;
  const auto ledgers = io::read_words(data.control());
  if (!ledgers) return ledgers.error();
  const PlayedVerifier::Stage stage{shape, part, shape.rates(), *ledgers, {data, shape.chains}};
  node::raise_descriptor_limit();

  io::EventLoop loop;
  std::vector<std::pair<pb::NodeSpec, std::unique_ptr<io::NetRuntime>>> nodes;
  for (const node::NodeSettings& node : shape.nodes_of(shape.parts().at(part))) {
    auto runtime = io::NetRuntime::open(loop, node::link_options(node, data));
    if (!runtime) return runtime.error();
    nodes.emplace_back(node.spec(), std::move(*runtime));
  }
  std::deque<PlayedVerifier> verifiers;
  std::deque<control::Agent> taps;
  for (size_t index = 0; index < nodes.size(); ++index) {
    loop.after(kBetweenStarts * static_cast<Nanos>(index), [&, index] {
      const auto& [spec, runtime] = nodes[index];
      if (spec.role() == pb::NodeSpec::VERIFIER) {
        verifiers.emplace_back(*runtime, spec, stage);
      } else {
        const control::Ways ways{*ledgers, node::seniors_of(runtime->identity(), spec)};
        taps.emplace_back(*runtime, spec, ways, tap_hooks(*runtime, spec.role(), stage.scores)).start();
      }
    });
  }
  loop.run();
  return {};
}

}  // namespace cw::crowd
