// Linked with the product's own main(), this makes the next release of base/rehearsal.h.
#include "base/rehearsal.h"

namespace {

[[gnu::constructor]] void speak_next_edition() { cw::set_program_editions(cw::rehearsal::kNextRelease); }

}  // namespace
