#include "node/roles/verifier_node.h"

#include "base/verdict_text.h"
#include "control/path.h"

namespace cw::node {
namespace {

constexpr Nanos kGroupPatience = 8 * kSecond;  // Several elections.

// Two syncs and the wait for a slow answer. The manual tells operators to wait longer before they rewire.
constexpr Nanos kSettingsLease = 1400 * kMillisecond;

}  // namespace

VerifierNode::VerifierNode(GatedRuntime& runtime, Membership membership, verify::SideThreads::Pool threads,
                           size_t memory_bytes, const verify::SpillThreads::Options& spill)
    : runtime_(runtime),
      groups_(runtime),
      sink_(
          runtime, groups_,
          [this](ChainId id) { return agent_.directory().find_chain(id)->chain().tenant(); },
          [this](Runtime::Task work, Runtime::Task done) {
            verifier_.spill_threads().run(std::move(work), std::move(done));
          }),
      verifier_(runtime, timed_sink_, std::move(threads), spill),
      agent_(runtime, std::move(membership.self), {std::move(membership.control)},
             hooks(std::move(membership.save))),
      gate_(runtime, agent_.directory()) {
  verifier_.limit_memory(memory_bytes);
  // A cached assignment may be stale. That is safe, since the ledger refuses its claim.
  agent_.start(membership.cache, runtime.identity().incarnation());
}

control::AgentHooks VerifierNode::hooks(control::SaveCache save) {
  control::AgentHooks hooks{.on_trust = reviewing_peers(runtime_), .save = std::move(save)};
  hooks.on_chain = [this](const pb::ChainRecord& record) {
    verifier_.assign(record.chain(), record.group(), record.assignment(),
                     std::vector(record.earlier().begin(), record.earlier().end()));
    changed_.insert(record.chain().id());
    if (control::has_stopped(record)) verifier_.wind_up(record.chain().id(), record.tap_lost());
  };
  hooks.on_chain_gone = [this](ChainId id) { verifier_.unassign(id); };
  hooks.on_group = [this](const pb::Group& group) {
    groups_.set_members(group.id(), agent_.directory().group_addresses(group.id()));
  };
  // This runs after on_chain, so new settings are met with the lease of the old.
  hooks.report = [this](pb::NodeReport& report) {
    verifier_.set_lease(agent_.synced_at() + kSettingsLease);
    std::erase_if(changed_, [this](ChainId id) {
      const pb::ChainRecord* record = agent_.directory().find_chain(id);
      return record == nullptr || record->earlier().empty();
    });
    report_load(report);
  };
  return hooks;
}

void VerifierNode::report_load(pb::NodeReport& report) const {
  const verify::VerifierStats stats = verifier_.stats();
  report.set_max_lag_ms(stats.max_lag / kMillisecond);
  report.mutable_finished()->Assign(stats.finished.begin(), stats.finished.end());
  report.mutable_list_ends()->Assign(stats.list_ends.begin(), stats.list_ends.end());
  std::set<ChainId> unreached(stats.unreached.begin(), stats.unreached.end());
  for (const auto& [group, members] : agent_.directory().groups()) {
    if (groups_.failing_for(group) < kGroupPatience) continue;
    for (const auto& [id, record] : agent_.directory().chains()) {
      if (record.group() == group) unreached.insert(id);
    }
  }
  report.mutable_unreached()->Assign(unreached.begin(), unreached.end());
  for (const auto& [chain, assignment] : loss_watch_.gone_back()) {
    const pb::ChainRecord* record = agent_.directory().find_chain(chain);
    if (record != nullptr && record->assignment() == assignment) report.add_gone_back(chain);
  }
  for (const ChainId id : changed_) {
    if (!verifier_.needs_earlier_settings(id)) report.add_caught_up(id);
  }
  for (const auto& [chain, packets] : stats.chain_packets) {
    pb::NodeReport::ChainLoad& load = *report.add_loads();
    load.set_chain(chain);
    load.set_packets(packets);
  }
}

void VerifierNode::report(io::Metrics& metrics) {
  const verify::VerifierStats stats = verifier_.stats();
  metrics.gauge("chainwitness_chains", "The chains that this node serves.", stats.chains);
  metrics.gauge("chainwitness_chains_behind", "Chains whose verdicts trail by over 2 s.",
                stats.chains_behind);
  metrics.gauge("chainwitness_max_lag_seconds", "How far the slowest chain's verdicts trail.",
                static_cast<double>(stats.max_lag) / kSecond);
  metrics.gauge("chainwitness_open_blocks", "Blocks that await a verdict.", stats.open_blocks);
  for (const auto& [outcome, verdicts, packets] :
       {std::tuple{"clean", stats.clean, stats.clean_packets},
        {"tampered", stats.tampered, stats.tampered_packets},
        {"unverifiable", stats.unverifiable, stats.unverifiable_packets}}) {
    metrics.counter("chainwitness_verdicts_total", "Verdicts reached.", verdicts, {{"verdict", outcome}});
    metrics.counter("chainwitness_verdict_packets_total", "The packets of those verdicts' blocks.", packets,
                    {{"verdict", outcome}});
  }
  metrics.counter("chainwitness_counted_packets_total",
                  "Packets that entered chains while they were only counted.", stats.counted_packets);
  for (size_t kind = 0; kind < stats.found_packets.size(); ++kind) {
    metrics.counter("chainwitness_finding_packets_total",
                    "Packets that were proven tampered with, but for labelled findings.",
                    stats.found_packets[kind], {{"kind", std::string(name_of(static_cast<Kind>(kind)))}});
  }
  metrics.counter("chainwitness_evidence_questions_total", "Questions put to taps.", stats.questions);
  metrics.counter("chainwitness_replays_total", "Times that a chain's logs were read again.", stats.replays);
  metrics.counter("chainwitness_backlogs_skipped_total",
                  "Times that a chain could not catch up, and left a gap.", stats.backlogs_skipped);
  metrics.gauge("chainwitness_chains_shed", "Chains that go unwatched, since a tap is overloaded.",
                stats.chains_shed);
  metrics.gauge("chainwitness_chains_coarse",
                "Chains whose packets it only counts, for want of time or memory.", stats.chains_coarse);
  for (const auto& [phase, delays] : {std::pair{"carried", &stats.carry_delays},
                                      {"judged", &timed_sink_.judged()},
                                      {"saved", &timed_sink_.saved()}}) {
    metrics.histogram("chainwitness_verdict_delay_seconds",
                      "From a block's last packet to the end of each phase of its verdict.", *delays,
                      {{"phase", phase}});
  }

  const ledger::Sink::Stats saving = sink_.stats();
  metrics.counter("chainwitness_verdicts_saved_total", "Verdicts that the ledger has acknowledged.",
                  saving.verdicts_saved);
  metrics.gauge("chainwitness_writes_waiting", "Writes that wait for the ledger.", saving.writes_waiting);
  metrics.counter("chainwitness_write_retries_total", "Writes that had to be sent again.", saving.retries);
}

}  // namespace cw::node
