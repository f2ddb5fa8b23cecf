#include "node/roles/tap_node.h"

#include <algorithm>

#include "access/identity.h"
#include "base/text.h"

namespace cw::node {
namespace {

// Of the second in which a restarted tap must forward. It is long enough to get past a senior that is down.
constexpr Nanos kWaitForCluster = 600 * kMillisecond;
constexpr Nanos kTimeToSetAChain = 100 * kMicrosecond;
// However many chains it has, there is time to ask every replica that Uplink asks aside.
constexpr Nanos kLeastWait = 400 * kMillisecond;
constexpr Nanos kLookEvery = 2 * kMillisecond;

}  // namespace

Result<std::unique_ptr<Service>> TapNode::open(GatedRuntime& runtime, const NodeSettings& node,
                                               Membership membership, LinkedFunction* linked) {
  TapServerOptions options{.role = node.role == Role::kTagger ? tap::Role::kTagger : tap::Role::kExit,
                           .node = node.name,
                           .packet_listen = node.listen_address(node.packet_port)};
  if (node.role == Role::kWitness) {
    options.role = tap::Role::kWitness;
    options.return_listen =
        format_host_port({node.return_listen.empty() ? node.listen : node.return_listen, node.return_port});
    options.linked = linked;
  }
  auto server = TapServer::open(runtime, options);
  if (!server) return server.error();
  return {std::make_unique<TapNode>(runtime, std::move(*server), std::move(membership))};
}

TapNode::TapNode(GatedRuntime& runtime, std::unique_ptr<TapServer> server, Membership membership)
    : runtime_(runtime),
      server_(std::move(server)),
      agent_(
          runtime, membership.self,
          {std::move(membership.control), seniors_of(runtime.identity(), membership.self), kWaitForCluster},
          {.on_chain = [this](const pb::ChainRecord& record) { set_chain(record.chain()); },
           .on_chain_gone = [this](ChainId id) { server_->remove_chain(id); },
           .on_trust = reviewing_peers(runtime),
           .on_update =
               [this] {
                 if (agent_.synced_at() > kLongAgo) set_first_chains();
               },
           .report =
               [this](pb::NodeReport& report) {
                 report.set_unwatched(server_->stats().pump.kernel.unwatched > 0);
               },
           .save = std::move(membership.save)}),
      gate_(runtime, agent_.directory(), [this] { agent_.expect_news(); }) {
  const Nanos started = runtime_.now();
  agent_.start(membership.cache);
  int64_t forwarded = 0;
  for (const auto& [id, record] : agent_.directory().chains()) {
    remembered_.insert(id);
    forwarded += server_->forwards(record.chain());
  }
  const Nanos until =
      std::max(started + kWaitForCluster - forwarded * kTimeToSetAChain, runtime_.now() + kLeastWait);
  await_cluster(forwarded > 0 ? until : started);
}

void TapNode::set_chain(const pb::Chain& settings) {
  if (!starting_) server_->set_chain(settings);
}

// An answer with no news calls no hook.
void TapNode::await_cluster(Nanos until) {
  if (agent_.synced_at() > kLongAgo || runtime_.now() >= until) return set_first_chains();
  runtime_.after(kLookEvery, [this, until] { await_cluster(until); });
}

// Inline chains lose packets until they are set, and each point in the kernel takes a while to attach. If the
// cluster's news has come only in part, two chains may claim a VNI, and the newer must get it.
void TapNode::set_first_chains() {
  if (!std::exchange(starting_, false)) return;
  std::vector<const pb::ChainRecord*> records;
  for (const auto& [id, record] : agent_.directory().chains()) records.push_back(&record);
  std::ranges::stable_sort(records, {}, [this](const pb::ChainRecord* record) {
    return std::pair(!server_->forwards(record->chain()), record->revision());
  });
  for (const pb::ChainRecord* record : records) {
    pb::Chain chain = record->chain();
    if (remembered_.erase(chain.id()) > 0) chain.set_remembered(true);
    server_->set_chain(chain);
  }
}

Status TapNode::health() {
  const kernel::WatcherStats kernel = server_->stats().pump.kernel;
  if (!kernel.trouble.empty()) return Error{Code::kUnavailable, kernel.trouble};
  return check_contact(agent_, runtime_.now());
}

void TapNode::report(io::Metrics& metrics) {
  const TapServerStats stats = server_->stats();
  const kernel::WatcherStats& kernel = stats.pump.kernel;
  metrics.gauge("chainwitness_chains", "The chains that this node serves.", stats.tap.chains);
  metrics.counter("chainwitness_tap_packets_total", "Packets taken in; a witness counts both sides.",
                  stats.tap.packets);
  metrics.counter("chainwitness_tap_packet_bytes_total", "The bytes of those packets.", stats.tap.bytes);
  metrics.counter("chainwitness_tap_forwarded_total", "Packets sent on.", stats.pump.sent);
  metrics.counter("chainwitness_tap_delayed_total", "Packets that a tagger held back.", stats.tap.delayed);
  metrics.counter("chainwitness_tap_blocks_total", "Blocks that a tagger closed.", stats.tap.blocks);
  for (const auto& [cause, count] : {std::pair{"overflow", stats.pump.overflows},
                                     {"flood", stats.pump.shed},
                                     {"send_failed", stats.pump.send_failures}}) {
    metrics.counter("chainwitness_tap_lost_total", "Packets that the tap itself lost.", count,
                    {{"cause", cause}});
  }
  for (const auto& [cause, count] : {std::pair{"unknown_vni", stats.tap.unknown_vni},
                                     {"malformed", stats.tap.malformed},
                                     {"bad_checksum", stats.pump.discarded + kernel.ring.damaged},
                                     {"not_from_function", stats.pump.strangers}}) {
    metrics.counter("chainwitness_tap_ignored_total", "Datagrams that belong to none of its chains.", count,
                    {{"cause", cause}});
  }
  metrics.gauge("chainwitness_tap_kernel_chains", "The chains at which it is in the kernel.", kernel.chains);
  metrics.gauge("chainwitness_tap_unwatched", "Sides of those chains that it cannot watch now.",
                kernel.unwatched);
  metrics.counter("chainwitness_tap_unlogged_total",
                  "Packets that passed it in the kernel and are in no log.", kernel.ring.unlogged);
  metrics.counter("chainwitness_tap_stalls_total", "Times that it sent packets on very late.",
                  stats.pump.stalls);
  metrics.gauge("chainwitness_tap_log_bytes", "The memory that its logs hold.", stats.tap.log_bytes);
  metrics.counter("chainwitness_tap_log_evictions_total", "Times that a full log let unread runs go.",
                  stats.tap.evictions);
  metrics.counter("chainwitness_tap_feed_bytes_total", "An exit's sightings, within the bytes of kind pull.",
                  stats.feed_bytes);
}

}  // namespace cw::node
