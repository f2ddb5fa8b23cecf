#include "base/version.h"

namespace cw {

std::string_view version() { return CW_VERSION; }

}  // namespace cw
