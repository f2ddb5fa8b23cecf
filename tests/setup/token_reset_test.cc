#include "setup/recovery/token_reset.h"

#include "control/token.h"
#include "os/files.h"
#include "os/temp_folder.h"
#include "tests/control/fixture.h"

namespace cw::node {
namespace {

TEST(TokenReset, N2640_WhoseCommandHasEndedChangesNothing) {
  const io::TempFolder folder;
  const std::string abandoned = control::hash_token("abandoned");
  ASSERT_TRUE(io::write_file(folder.path() / "token-reset", abandoned));
  fleet::Started fleet({}, 0);
  take_token_resets(fleet.process("ledger-0"), fleet.ledger("ledger-0").client(),
                    folder.path() / "token-reset");
  fleet.world().run_for(5 * kSecond);
  EXPECT_NE(fleet.state()->settings().operator_token_hash(), abandoned);
}

}  // namespace
}  // namespace cw::node
