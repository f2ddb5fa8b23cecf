#pragma once

#include "control.pb.h"
#include "lab/path/path.h"
#include "lab/rig/memory_ledger.h"
#include "tap/log.h"
#include "verify/service.h"

// What the rigs share.
namespace cw::lab {

// A chain at its default settings, on taps named by sim_tap_name(). Its VNI is its id.
pb::Chain sim_chain(ChainId id, const PathSettings& path, pb::FlowPolicy flows, uint64_t key_seed);

// The tagger is place 0, then come the witnesses, then the exit.
std::string sim_tap_name(size_t place);
std::string sim_tap_address(size_t place);
tap::Role sim_tap_role(size_t place, const PathSettings& path);

// Does what group 0 would with changed settings: completes them, and keeps the earlier ones in `record`.
void record_change(pb::ChainRecord& record, pb::Chain& changed, Nanos wall);

struct SimVerifier {
  // One that `spills` does so at any load.
  SimVerifier(Runtime& runtime, MemoryLedger& ledger, bool spills = false, Edition edition = kEdition);

  void assign(const pb::ChainRecord& record, uint64_t assignment = 1) {
    service.assign(record.chain(), 1, assignment,
                   std::vector(record.earlier().begin(), record.earlier().end()));
  }

  MemorySink sink;
  verify::VerifierService service;
};

}  // namespace cw::lab
