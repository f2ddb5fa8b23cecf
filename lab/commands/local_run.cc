#include "lab/commands/local_run.h"

#include "lab/live/recovery.h"
#include "lab/live/verdict_log.h"

namespace cw::lab {

void LocalRun::add_to(CLI::App& command) {
  command.add_flag("--json", json, "Print one JSON object");
  command.add_option("--data-dir", data_dir, "Keep the cluster's data and logs in this new folder");
  command.add_option("--verdict-log", verdict_log, "Write all that the readers read to this file");
}

Result<int> LocalRun::run(Testbed& testbed, const Schedule& schedule, nlohmann::ordered_json figures,
                          const std::optional<Summary>& untapped) const {
  const auto listener = open_verdict_log(verdict_log);
  if (!listener) return listener.error();
  std::optional<DeedLog> deeds;
  if (!data_dir.empty()) deeds.emplace(data_dir, testbed.plan());
  Recovery recovery;
  const auto hear = [&](const std::string& chain, const Heard& heard) {
    recovery.hear(chain, heard);
    if (*listener) (*listener)(chain, heard);
  };
  const Result<Summary> summary =
      testbed.run(schedule, theft.share > 0 ? hear : *listener, deeds ? &*deeds : nullptr, theft);
  if (!summary) return summary.error();
  if (theft.share > 0) {
    figures["stolen_share"] = theft.share;
    figures["recovery_max_ms"] = recovery.since(testbed.last_schedule().measured().to) / kMillisecond;
  }
  figures.update(figures_of(*summary));
  if (untapped) figures.update(figures_against(*summary, *untapped));
  print_figures(figures, json);
  return summary->right() ? 0 : 1;
}

}  // namespace cw::lab
