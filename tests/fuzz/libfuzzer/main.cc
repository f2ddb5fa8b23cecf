// Usage: fuzzer TARGET CORPUS [libFuzzer options]. tools/fuzz builds and runs it.

#include <algorithm>

#include "os/files.h"
#include "tests/fuzz/lying_tap.h"
#include "tests/fuzz/targets.h"

namespace {

const cw::test::FuzzTarget* target = nullptr;

}  // namespace

extern "C" int LLVMFuzzerInitialize(int* argc, char*** argv) {
  // The lies are not among the mutation test's targets, since each input runs a simulated chain.
  static std::vector targets(cw::test::fuzz_targets().begin(), cw::test::fuzz_targets().end());
  targets.push_back({"lies", cw::test::lies_seeds, cw::test::run_lies});
  const auto found = std::ranges::find(targets, *argc < 3 ? "" : (*argv)[1], &cw::test::FuzzTarget::name);
  if (found == targets.end()) {
    for (const cw::test::FuzzTarget& known : targets) fmt::print("{}\n", known.name);
    std::exit(*argc == 1 ? 0 : 2);
  }
  target = &*found;
  int number = 0;
  for (const std::string& seed : target->seeds()) {
    if (const cw::Status written = cw::io::write_file(fmt::format("{}/seed-{}", (*argv)[2], number++), seed);
        !written) {
      fmt::print(stderr, "{}\n", written.error().message);
      std::exit(2);
    }
  }
  // libFuzzer would take the target's name for a corpus.
  (*argv)[1] = (*argv)[0];
  ++*argv;
  --*argc;
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  target->run({data, size});
  return 0;
}
