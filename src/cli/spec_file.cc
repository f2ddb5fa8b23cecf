#include "cli/spec_file.h"

#include <csignal>
#include <set>
#include <thread>

#include "control/spec_rules.h"
#include "setup/chain_file.h"

namespace cw::cli {
namespace {

constexpr size_t kBatchBytes = 64 << 10;  // As protobuf. A few hundred chains, and some times more as JSON.

// A chain in the kernel closes 10 s after its removal. A point that it lost sooner would hide its last drops.
constexpr std::chrono::seconds kClosingPatience{20};
constexpr std::chrono::seconds kClosingStep{2};

bool awaits_closing(const Result<pb::ChangeAnswer>& answer) {
  return !answer && answer.error().message.ends_with(control::kPointIsClosing);
}

Result<pb::ApplySpecs> read_spec_file(const std::string& path) {
  auto file = io::TomlReader::open(path);
  if (!file) return file.error();
  pb::ApplySpecs specs = node::read_specs(*file);
  if (const Status read = file->finish(); !read) return read.error();
  if (const Status checked = control::check_specs(specs); !checked)
    return node::with_line(checked.error(), path);
  return specs;
}

std::vector<pb::ApplySpecs> split_into_batches(const pb::ApplySpecs& specs) {
  std::vector<pb::ApplySpecs> batches(1);
  size_t bytes = 0;
  const auto batch_for = [&](const google::protobuf::Message& spec) -> pb::ApplySpecs& {
    if (bytes >= kBatchBytes) {
      batches.emplace_back();
      bytes = 0;
    }
    bytes += spec.ByteSizeLong() + 32;  // Room for a token's hash, or for defaults that JSON spells out.
    return batches.back();
  };
  for (const pb::TenantSpec& tenant : specs.tenants()) *batch_for(tenant).add_tenants() = tenant;
  for (const pb::ChainSpec& chain : specs.chains()) *batch_for(chain).add_chains() = chain;
  return batches;
}

// A dry run's earlier batches have not made their tenants.
void repeat_tenants(const std::set<std::string>& unmade, pb::ApplySpecs& batch) {
  std::set<std::string> listed;
  for (const pb::ChainSpec& chain : batch.chains()) {
    if (unmade.contains(chain.tenant()) && listed.insert(chain.tenant()).second)
      batch.add_tenants()->set_name(chain.tenant());
  }
}

pb::Removal removal_of(const pb::ApplySpecs& specs) {
  pb::Removal removal;
  for (const pb::TenantSpec& tenant : specs.tenants()) removal.add_tenants(tenant.name());
  for (const pb::ChainSpec& chain : specs.chains()) {
    pb::ChainName& name = *removal.add_chains();
    name.set_tenant(chain.tenant());
    name.set_name(chain.name());
  }
  return removal;
}

// Keeps Ctrl-C and SIGTERM waiting while it lives.
class HeldSignals {
 public:
  HeldSignals() {
    sigemptyset(&held_);
    for (const int signal : {SIGINT, SIGTERM}) {
      struct sigaction present{};
      if (sigaction(signal, nullptr, &present) == 0 && present.sa_handler != SIG_IGN)
        sigaddset(&held_, signal);
    }
    pthread_sigmask(SIG_BLOCK, &held_, nullptr);
  }
  ~HeldSignals() {
    std::fflush(stdout);
    pthread_sigmask(SIG_UNBLOCK, &held_, nullptr);
  }

  bool any_waits() const {
    sigset_t waiting;
    sigpending(&waiting);
    sigandset(&waiting, &waiting, &held_);
    return sigisemptyset(&waiting) == 0;
  }

 private:
  sigset_t held_{};
};

}  // namespace

// What was done is printed even after a failure or Ctrl-C, since new tenants' tokens are shown only once.
Result<int> apply_file(OperatorClient& client, const std::string& path, ApplyOptions options) {
  const auto specs = read_spec_file(path);
  if (!specs) return specs.error();
  if (!options.if_version.empty() && specs->chains_size() != 1)
    return fail(Code::kInvalid, "--if-version takes a file with exactly one chain");

  pb::ChangeAnswer total;
  std::set<std::string> waiting_for;
  std::set<std::string> new_tenants;
  Result<pb::ChangeAnswer> answer;
  std::optional<HeldSignals> signals;
  if (!specs->tenants().empty()) signals.emplace();
  for (pb::ApplySpecs& batch : split_into_batches(*specs)) {
    if (signals && signals->any_waits()) break;
    batch.set_wait(options.wait);
    batch.set_allow_absent(options.allow_absent);
    batch.set_dry_run(options.dry_run);
    if (!batch.chains().empty()) batch.set_if_version(options.if_version);
    repeat_tenants(new_tenants, batch);
    answer = client.ask<pb::ChangeAnswer>("POST", "apply", &batch);
    for (auto waited = kClosingStep; waited <= kClosingPatience && awaits_closing(answer);
         waited += kClosingStep) {
      if (signals && signals->any_waits()) break;
      if (waited == kClosingStep) fmt::print(stderr, "waiting for a removed chain to give up its points\n");
      std::this_thread::sleep_for(kClosingStep);
      answer = client.ask<pb::ChangeAnswer>("POST", "apply", &batch);
    }
    if (!answer) break;
    total.set_added(total.added() + answer->added());
    total.set_changed(total.changed() + answer->changed());
    total.set_unchanged(total.unchanged() + answer->unchanged());
    total.mutable_tokens()->MergeFrom(answer->tokens());
    total.mutable_differences()->MergeFrom(answer->differences());
    for (const std::string& tenant : answer->new_tenants()) {
      if (new_tenants.insert(tenant).second) total.add_new_tenants(tenant);
    }
    waiting_for.insert(answer->waiting_for().begin(), answer->waiting_for().end());
  }
  total.mutable_waiting_for()->Assign(waiting_for.begin(), waiting_for.end());
  std::string text;
  for (const pb::NewToken& made : total.tokens()) {
    text += fmt::format("added tenant '{}' with token {}\n", made.tenant(), made.token());
  }
  for (const std::string& tenant : total.new_tenants()) text += fmt::format("tenant '{}' is new\n", tenant);
  for (const pb::ChainDifference& difference : total.differences())
    text += node::write_difference(difference);
  text += fmt::format("chains: {} added, {} changed, {} unchanged{}\n", total.added(), total.changed(),
                      total.unchanged(), options.dry_run ? " (a dry run: nothing was done)" : "");
  if (answer || total.ByteSizeLong() > 0) client.print(total, text);
  return answer ? Result<int>(exit_code_of(total)) : node::with_line(answer.error(), path);
}

Result<int> remove_listed(OperatorClient& client, const std::string& path, Listed what) {
  auto specs = read_spec_file(path);
  if (!specs) return specs.error();
  what == Listed::kChains ? specs->clear_tenants() : specs->clear_chains();

  pb::ChangeAnswer total;
  std::set<std::string> waiting_for;
  for (const pb::ApplySpecs& batch : split_into_batches(*specs)) {
    const pb::Removal removal = removal_of(batch);
    const auto answer = client.ask<pb::ChangeAnswer>("POST", "remove", &removal);
    if (!answer && total.removed() == 0) return answer.error();
    if (!answer)
      return fail(answer.error().code, "{} (after {} were removed)", answer.error().message, total.removed());
    total.set_removed(total.removed() + answer->removed());
    waiting_for.insert(answer->waiting_for().begin(), answer->waiting_for().end());
  }
  total.mutable_waiting_for()->Assign(waiting_for.begin(), waiting_for.end());
  client.print(total,
               fmt::format("{}: {} removed, {} not there\n", what == Listed::kChains ? "chains" : "tenants",
                           total.removed(), specs->chains_size() + specs->tenants_size() - total.removed()));
  return exit_code_of(total);
}

std::shared_ptr<std::optional<std::string>> add_file_instead(CLI::App& command, const std::string& name) {
  const auto path = std::make_shared<std::optional<std::string>>();
  CLI::Option* one = command.get_option(name)->required(false);
  command.add_option("--file", *path, "Instead, all those that this file for `chain apply` lists")
      ->type_name("FILE")
      ->excludes(one);
  command.parse_complete_callback([=] {
    if (!*path && one->empty()) throw CLI::RequiredError(name + " or --file");
  });
  return path;
}

}  // namespace cw::cli
