#include "lab/live/testbed.h"

#include <algorithm>

#include "lab/live/cost_meter.h"
#include "lab/live/founding.h"
#include "lab/live/linked_queue.h"
#include "os/files.h"

namespace cw::lab {
namespace {

namespace fs = std::filesystem;

constexpr Nanos kStartLimit = 60 * kSecond;
constexpr Nanos kSampleEvery = 250 * kMillisecond;
constexpr Nanos kCountFilesEvery = 8 * kSampleEvery;

LinkedQueueSettings linked_queue(const Plan& plan, size_t server, size_t place) {
  LinkedQueueSettings settings{plan.path.functions[place], place, 0,
                               scramble(plan.workload.seed + server, place)};
  for (const ChainPlan& chain : plan.chains)
    settings.rate += chain.servers[place + 1] == server ? chain.route.rate : 0;
  return settings;
}

Status write_linked_queues(const Plan& plan, const std::string& host) {
  for (size_t server = 0; server < plan.servers.size(); ++server) {
    for (size_t place = 0; plan.servers[server].host == host && place < plan.path.functions.size(); ++place) {
      const std::string& witness = plan.settings.nodes[plan.servers[server].taps[place + 1]].name;
      Status written = write_linked_queue(linked_queue_file(plan.settings.data, witness),
                                          linked_queue(plan, server, place));
      if (!written) return written;
    }
  }
  return {};
}

fs::path beside_lab(const char* program) {
  return fs::read_symlink("/proc/self/exe").replace_filename(program);
}

Status link_program(const fs::path& program, const fs::path& place) {
  if (Status made = io::make_folders(place.parent_path()); !made) return made;
  std::error_code error;
  fs::remove(place, error);
  fs::create_symlink(program, place, error);
  return error ? fail(Code::kIo, "cannot make {}: {}", place.string(), error.message()) : Status();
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
  if (data_dir.empty()) testbed->plan_.settings.data.root = testbed->temporary_.emplace().path();
  if (Status made = found_cluster(testbed->plan_); !made) return made.error();
  if (Status started = testbed->start_nodes(); !started) return started.error();
  for (const auto& [program, supervisor] : testbed->supervisors_) {
    if (Status ready = supervisor->wait_ready(kStartLimit); !ready) return ready.error();
  }
  if (Status added = add_remaining_chains(testbed->plan_, lab_now() + kStartLimit); !added)
    return added.error();
  return testbed;
}

Result<std::unique_ptr<Testbed>> Testbed::start_host(Plan plan, const std::string& host) {
  std::unique_ptr<Testbed> testbed(new Testbed(std::move(plan), host));
  if (Status made = certify_host(testbed->plan_, host); !made) return made.error();
  if (Status started = testbed->start_nodes(); !started) return started.error();
  return testbed;
}

bool Testbed::is_linked(const node::NodeSettings& node) const {
  return plan_.shape.linked_witnesses && node.role == node::Role::kWitness;
}

Status Testbed::start_nodes() {
  auto network = Network::lay(plan_, host_);
  if (!network) return network.error();
  network_ = std::move(*network);
  if (Status written = plan_.shape.linked_witnesses ? write_linked_queues(plan_, host_) : Status(); !written)
    return written;
  std::ranges::copy_if(
      plan_.settings.nodes, std::back_inserter(nodes_),
      [address = plan_.node_address(host_)](const auto& node) { return node.host == address; });
  std::map<fs::path, std::vector<node::NodeSettings>> parts;
  for (const node::NodeSettings& node : nodes_) parts[program_of(node)].push_back(node);
  for (const auto& [program, nodes] : parts) {
    const bool linked = is_linked(nodes.front());
    if (plan_.shape.runs_servers_apart && !linked) {
      if (Status placed = link_program(beside_lab("chainwitness"), program); !placed) return placed;
    }
    const node::Settings part{.data = plan_.settings.data, .control = plan_.settings.control, .nodes = nodes};
    auto supervisor = node::Supervisor::start(part, {.program = program, .joins_taps = !linked});
    if (!supervisor) return supervisor.error();
    supervisors_[program] = std::move(*supervisor);
  }
  return {};
}

fs::path Testbed::program_of(const std::string& server) const {
  return fs::absolute(plan_.settings.data.root) / "programs" / server / "chainwitness";
}

fs::path Testbed::program_of(const node::NodeSettings& node) const {
  if (is_linked(node)) return beside_lab("chainwitness-lab");
  return plan_.shape.runs_servers_apart ? program_of(node.spec().host()) : beside_lab("chainwitness");
}

node::Supervisor& Testbed::supervisor(const std::string& node) {
  return *supervisors_.at(program_of(*std::ranges::find(nodes_, node, &node::NodeSettings::name)));
}

Status Testbed::install(const std::string& server, const fs::path& program) {
  const Status placed = link_program(program, program_of(server));
  return placed ? reload(server) : placed;
}

Status Testbed::reload(const std::string& server) {
  const std::scoped_lock lock(reloading_);
  node::Supervisor& supervisor = *supervisors_.at(program_of(server));
  const Status reloaded = supervisor.reload();
  return reloaded ? supervisor.wait_ready(kStartLimit) : reloaded;
}

Costs Testbed::measure(MeasuredTime time, Experiment* experiment) {
  const io::Descriptor timing =
      plan_.shape.attach == Attach::kKernel ? time_kernel_programs() : io::Descriptor(-1);
  CostMeter meter([experiment] { return experiment != nullptr ? experiment->station_cpu_seconds() : 0; });
  const auto sample = [&](auto what) {
    const std::unique_lock lock(reloading_, std::try_to_lock);
    if (!lock) return;
    for (const node::NodeSettings& node : nodes_) (meter.*what)(node, supervisor(node.name).pid(node.name));
  };
  const auto sample_all = [&] {
    meter.sample_machine();
    sample(&CostMeter::sample_cpu);
    sample(&CostMeter::sample_programs);
    sample(&CostMeter::sample_accounts);
    sample(&CostMeter::sample_counters);
  };
  sleep_until(time.from);
  sample_all();
  meter.begin();
  for (Nanos next = time.from + kSampleEvery; next < time.to; next += kSampleEvery) {
    sleep_until(next);
    sample(&CostMeter::sample_cpu);
    if ((next - time.from) % kSecond == 0) meter.end_second();
    if ((next - time.from) % kCountFilesEvery == 0) sample(&CostMeter::sample_files);
  }
  sleep_until(time.to);
  sample_all();
  return meter.end();
}

Result<Summary> Testbed::run(Schedule schedule, const Experiment::Listener& listener, DeedLog* deeds,
                             const Theft& theft) {
  Experiment experiment(listener);
  if (deeds != nullptr) experiment.tell_truth(std::bind_front(&DeedLog::see, deeds));
  if (Status added = experiment.add_host(plan_, *network_); !added) return added.error();
  if (Status current = experiment.wait_current(lab_now() + kStartLimit); !current) return current.error();
  schedule.start = lab_now() + kStartIn;
  last_schedule_ = schedule;
  if (Status started = experiment.start(schedule); !started) return started.error();
  const auto thieves = theft.start(schedule.measured().from, schedule.measured().to);
  if (!thieves) return thieves.error();
  const Costs costs = measure(schedule.measured(), &experiment);
  Summary summary = experiment.finish();
  summary.costs = costs;
  return summary;
}

}  // namespace cw::lab
