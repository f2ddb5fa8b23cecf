#include "lab/crowd/part.h"

#include <deque>

#include "access/identity.h"
#include "lab/crowd/played_verifier.h"
#include "node/run_node.h"
#include "os/files.h"

namespace cw::crowd {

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
        taps.emplace_back(*runtime, spec, ways, control::AgentHooks()).start();
      }
    });
  }
  loop.run();
  return {};
}

}  // namespace cw::crowd
