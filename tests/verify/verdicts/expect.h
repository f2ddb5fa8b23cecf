#pragma once

#include <gmock/gmock.h>

#include "lab/check/findings.h"
#include "lab/rig/rig.h"

namespace cw::lab {

inline double share(uint64_t part, uint64_t whole) {
  return static_cast<double>(part) / static_cast<double>(whole);
}

// Nothing wrong, and every tampering given a `tampered` verdict.
inline void expect_all_caught(const Audit& audit) {
  EXPECT_THAT(audit.wrong, testing::IsEmpty());
  EXPECT_EQ(audit.all_acts().tampered, audit.all_acts().done);
  EXPECT_THAT(audit.unknown, testing::IsEmpty());
}

// The same, and each with its kind, hop and connection.
inline void expect_all_exact(const Audit& audit) {
  expect_all_caught(audit);
  EXPECT_EQ(audit.all_acts().exact, audit.all_acts().done);
}

inline constexpr Offer kCall{.src = 0xc6120001,
                             .dest = 0xc6120002,
                             .src_port = 16384,
                             .dest_port = 20000,
                             .size = 214,
                             .application = Application::kRtp};

}  // namespace cw::lab
