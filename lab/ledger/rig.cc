#include "lab/ledger/rig.h"

#include <spdlog/spdlog.h>

#include "ledger/reads.h"
#include "net/authority.h"
#include "os/clock.h"
#include "os/files.h"
#include "raft/seed.h"
#include "store/rocks_store.h"

namespace cw::lab {
namespace {

constexpr std::chrono::milliseconds kLookAgain(10);
constexpr Nanos kElectionLimit = 30 * kSecond;

// Checks the next slice of a chain's list. `blocks` counts each flow's verdicts so far.
Status check_slice(const pb::VerdictSlice& slice, const VerdictMaker& maker, std::vector<uint64_t>& blocks) {
  ledger::PageReader page(slice.page());
  uint64_t sequence = slice.from();
  for (Verdict verdict; page.next(verdict); ++sequence) {
    if (!maker.is_right(verdict) || verdict.block != blocks[verdict.flow]++) break;
  }
  if (sequence == slice.to() && slice.next_sequence() == maker.made()) return {};
  return fail(Code::kInvalid, "chain {} read back wrong at verdict {} of {}", maker.chain(), sequence,
              maker.made());
}

}  // namespace

Result<std::unique_ptr<RuntimeThread>> RuntimeThread::open(const io::Credentials& credentials) {
  auto thread = std::make_unique<RuntimeThread>();
  auto runtime = io::NetRuntime::open(thread->loop_, {.listen = "127.0.0.1:0", .credentials = credentials});
  if (!runtime) return runtime.error();
  thread->runtime_ = std::move(*runtime);
  return thread;
}

void RuntimeThread::stop() {
  if (!thread_.joinable()) return;
  loop_.stop();
  thread_.join();
  runtime_->finish_offloaded();
}

Result<std::unique_ptr<LedgerRig>> LedgerRig::open(int replicas, const ledger::Layout& layout) {
  spdlog::set_level(spdlog::level::warn);
  auto rig = std::make_unique<LedgerRig>();
  if (const Status made = rig->make_credentials(); !made) return made.error();
  for (int i = 0; i <= replicas; ++i) {
    auto thread = RuntimeThread::open(rig->credentials_);
    if (!thread) return thread.error();
    if (i < replicas) rig->members_.push_back((*thread)->address());
    (i < replicas ? rig->replicas_.emplace_back().thread : rig->verifier_) = std::move(*thread);
  }
  for (Replica& replica : rig->replicas_) {
    if (const Status started = rig->start_replica(replica, layout); !started) return started.error();
  }
  rig->client_ = std::make_unique<raft::GroupClient>(rig->verifier_->runtime());
  rig->client_->set_members(kGroup, rig->members_);
  rig->sink_ = std::make_unique<ledger::Sink>(rig->verifier_->runtime(), *rig->client_);
  rig->verifier_->start();
  if (const auto leader = rig->wait_for_leader(); !leader) return leader.error();
  return rig;
}

LedgerRig::~LedgerRig() {
  if (verifier_) verifier_->stop();
  for (Replica& replica : replicas_) replica.thread->stop();
}

Status LedgerRig::make_credentials() {
  const auto authority = io::Authority::create();
  if (!authority) return authority.error();
  const auto identity = authority->issue("127.0.0.1");
  if (!identity) return identity.error();
  credentials_ = {folder_.path() / "ca.crt", folder_.path() / "node.pem", folder_.path() / "node.pem"};
  const Status written = io::write_file(credentials_.authority, authority->certificate_pem());
  return written ? io::write_file(credentials_.certificate, *identity) : written;
}

Status LedgerRig::start_replica(Replica& replica, const ledger::Layout& layout) {
  auto store = io::open_rocks_store(folder_.path() / replica.thread->address());
  if (!store) return store.error();
  replica.store = std::move(*store);
  if (Status seeded = raft::seed_group(*replica.store, kGroup, members_); !seeded) return seeded;
  raft::HostOptions options{.address = replica.thread->address(),
                            .make_machine =
                                [layout](auto, const raft::View& state) {
                                  return std::make_unique<ledger::Machine>(state, layout);
                                },
                            .stopped =
                                [](const Error& error) {
                                  spdlog::critical("{}", error.message);
                                  std::_Exit(EXIT_FAILURE);
                                }};
  Runtime& runtime = replica.thread->runtime();
  replica.host = std::make_unique<raft::Host>(runtime, *replica.store, std::move(options));
  replica.service = std::make_unique<ledger::Service>(
      runtime, *replica.host, [](const auto&, auto&) {}, [](ChainId) { return ""; });
  replica.thread->start();
  return {};
}

Result<LedgerRig::Replica*> LedgerRig::wait_for_leader() {
  for (const Nanos deadline = io::monotonic_now() + kElectionLimit; io::monotonic_now() < deadline;) {
    for (Replica& replica : replicas_) {
      if (replica.thread->run([&] { return replica.host->leads(kGroup); })) return &replica;
    }
    std::this_thread::sleep_for(kLookAgain);
  }
  return fail(Code::kUnavailable, "the group elected no leader");
}

void LedgerRig::start_writers(std::vector<VerdictMaker> makers, Nanos pause, uint64_t verdicts_each) {
  Runtime& runtime = verifier_->runtime();
  verifier_->run([&] {
    for (VerdictMaker& maker : makers) {
      VerdictWriter& writer =
          writers_.emplace_back(std::move(maker), *sink_, std::bind_front(&Runtime::after, &runtime));
      writer.start(
          kGroup, [&runtime] { return runtime.now(); }, pause,
          [this, &writer, verdicts_each] { return stopping_ || writer.saved() >= verdicts_each; });
    }
  });
}

Status LedgerRig::wait_for_writers() {
  while (!verifier_->run([&] { return std::ranges::all_of(writers_, &VerdictWriter::finished); })) {
    std::this_thread::sleep_for(kLookAgain);
  }
  for (const VerdictWriter& writer : writers_) {
    if (!writer.status()) return writer.status();
  }
  return {};
}

Status LedgerRig::stop_writers() {
  stopping_ = true;
  return wait_for_writers();
}

uint64_t LedgerRig::verdicts_saved() {
  return verifier_->run([&] { return sink_->stats().verdicts_saved; });
}

Status LedgerRig::check_all() {
  const auto leader = wait_for_leader();
  if (!leader) return leader.error();
  for (const VerdictWriter& writer : writers_) {
    std::vector<uint64_t> blocks(writer.maker().flows());
    pb::VerdictQuery query;
    query.set_chain(writer.maker().chain());
    query.set_limit(ledger::kMaxReadVerdicts);
    while (query.from() < writer.saved()) {
      const auto slice =
          (*leader)->thread->run([&] { return ledger::read_verdicts((*leader)->machine(), query, 0); });
      if (!slice) return slice.error();
      if (Status right = check_slice(*slice, writer.maker(), blocks); !right) return right;
      query.set_from(slice->to());
    }
  }
  return {};
}

// The rows are copied to a store of their own, which writes its tables when it reopens.
Result<uint64_t> LedgerRig::bytes_on_disk() {
  const auto leader = wait_for_leader();
  if (!leader) return leader.error();
  const io::TempFolder folder;
  const auto copy = io::open_rocks_store(folder.path());
  if (!copy) return copy.error();
  Status copied = (*leader)->thread->run([&] {
    return (*leader)->machine().state().scan("", "", [&](std::string_view key, std::string_view value) {
      raft::Batch row;
      row.put(key, std::string(value));
      return static_cast<bool>((*copy)->write(row));
    });
  });
  if (copied) copied = (*copy)->sync();
  if (copied) copied = (*copy)->reopen();
  if (!copied) return copied.error();
  uint64_t bytes = 0;
  for (const auto& file : std::filesystem::directory_iterator(folder.path())) {
    std::error_code gone;
    const uintmax_t size = file.file_size(gone);
    if (file.path().extension() == ".sst" && !gone) bytes += size;
  }
  return bytes;
}

}  // namespace cw::lab
