#include "lab/live/testbed.h"

#include <algorithm>

#include "lab/live/cost_meter.h"
#include "node/setup.h"

namespace cw::lab {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kStartLimit = 60 * kSecond;
constexpr Nanos kSampleEvery = 250 * kMillisecond;

Result<fs::path> make_temporary_folder() {
  std::string name = fs::temp_directory_path() / "chainwitness-lab-XXXXXX";
  if (mkdtemp(name.data()) == nullptr)
    return fail(Code::kIo, "cannot make {}: {}", name, std::strerror(errno));
  return fs::path(name);
}

}  // namespace

Result<std::unique_ptr<Testbed>> Testbed::start_local(const Shape& shape, const Workload& workload,
                                                      const fs::path& data_dir) {
  if (std::error_code error;
      !data_dir.empty() && fs::exists(data_dir, error) && !fs::is_empty(data_dir, error)) {
    return fail(Code::kInvalid, "{} is not empty; a run needs a new data folder", data_dir.string());
  }
  auto plan = make_plan(shape, workload, data_dir);
  if (!plan) return plan.error();
  std::unique_ptr<Testbed> testbed(new Testbed(std::move(*plan), shape.hosts.at(0)));
  if (data_dir.empty()) {
    const auto folder = make_temporary_folder();
    if (!folder) return folder.error();
    testbed->plan_.settings.data.root = testbed->temporary_ = *folder;
  }
  if (Status made = node::set_up(testbed->plan_.settings); !made) return made.error();
  if (Status started = testbed->start_nodes(); !started) return started.error();
  for (const auto* supervisor : {&testbed->product_, &testbed->linked_functions_}) {
    if (Status ready = (*supervisor)->wait_ready(kStartLimit); !ready) return ready.error();
  }
  return testbed;
}

Result<std::unique_ptr<Testbed>> Testbed::start_host(Plan plan, const std::string& host) {
  std::unique_ptr<Testbed> testbed(new Testbed(std::move(plan), host));
  if (Status started = testbed->start_nodes(); !started) return started.error();
  return testbed;
}

Testbed::~Testbed() {
  linked_functions_.reset();
  product_.reset();
  std::error_code ignored;
  if (!temporary_.empty()) fs::remove_all(temporary_, ignored);
}

bool Testbed::is_linked(const node::NodeSettings& node) const {
  return plan_.shape.linked_witnesses && node.role == node::Role::kWitness;
}

Status Testbed::start_nodes() {
  std::ranges::copy_if(plan_.settings.nodes, std::back_inserter(nodes_),
                       [&](const auto& node) { return node.host == host_; });
  for (const bool linked : {false, true}) {
    node::Settings part{.data = plan_.settings.data, .control = plan_.settings.control};
    std::ranges::copy_if(nodes_, std::back_inserter(part.nodes),
                         [&](const auto& node) { return is_linked(node) == linked; });
    const fs::path program =
        linked ? fs::read_symlink("/proc/self/exe").replace_filename("chainwitness-lab") : "";
    auto supervisor = node::Supervisor::start(part, {.program = program});
    if (!supervisor) return supervisor.error();
    (linked ? linked_functions_ : product_) = std::move(*supervisor);
  }
  return {};
}

node::Supervisor& Testbed::supervisor(const std::string& node) {
  return is_linked(*std::ranges::find(nodes_, node, &node::NodeSettings::name)) ? *linked_functions_
                                                                                : *product_;
}

Costs Testbed::measure(MeasuredTime time) {
  CostMeter meter;
  const auto sample = [&](auto what) {
    for (const node::NodeSettings& node : nodes_) (meter.*what)(node, supervisor(node.name).pid(node.name));
  };
  sleep_until(time.from);
  sample(&CostMeter::sample_cpu);
  sample(&CostMeter::sample_bytes);
  meter.begin();
  for (Nanos next = time.from; next < time.to;) {
    sleep_until(next = std::min(time.to, next + kSampleEvery));
    sample(&CostMeter::sample_cpu);
  }
  sample(&CostMeter::sample_bytes);
  return meter.end();
}

Result<Summary> Testbed::run(Schedule schedule, const Experiment::Listener& listener) {
  Experiment experiment(listener);
  if (Status added = experiment.add_host(plan_, host_); !added) return added.error();
  if (Status current = experiment.wait_current(lab_now() + kStartLimit); !current) return current.error();
  schedule.start = lab_now() + 200 * kMillisecond;
  experiment.start(schedule);
  const Costs costs = measure(schedule.measured());
  Summary summary = experiment.finish();
  summary.costs = costs;
  return summary;
}

}  // namespace cw::lab
