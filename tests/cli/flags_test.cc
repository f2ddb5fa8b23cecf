#include <gmock/gmock.h>

#include "cli/data_flags.h"
#include "cli/gateway_options.h"
#include "os/files.h"
#include "os/temp_folder.h"

namespace cw::cli {
namespace {

using testing::ElementsAre;

class FlagsAndVariables : public testing::Test {
 protected:
  FlagsAndVariables() {
    setenv("CHAINWITNESS_DATA", "/variable", 1);
    setenv("CHAINWITNESS_GATEWAY", "https://one,https://two", 1);
    setenv("CHAINWITNESS_CA", "variable.crt", 1);
  }
  ~FlagsAndVariables() override {
    for (const char* name : {"CHAINWITNESS_DATA", "CHAINWITNESS_GATEWAY", "CHAINWITNESS_CA"}) unsetenv(name);
  }

  // Two commands share their options, as `export` and `signer` do.
  static GatewayOptions parse(const std::string& line) {
    CLI::App app;
    GatewayOptions options;
    for (const char* name : {"first", "second"}) options.add_to(*app.add_subcommand(name));
    app.parse(line);
    return options;
  }

  std::string data_of(const std::string& first_line, const std::string& flag) {
    const auto file = folder_.path() / "drill.toml";
    EXPECT_TRUE(io::write_file(file, first_line + "\nreplicas = 1\n[[node]]\nrole = \"ledger\"\n"));
    const auto settings = read_cluster(file, flag);
    return settings ? settings->data.root.string() : settings.error().message;
  }

  io::TempFolder folder_;
};

TEST_F(FlagsAndVariables, AFlagBeatsItsVariableInEitherCommand) {
  for (const std::string command : {"first", "second"}) {
    const GatewayOptions options = parse(command + " --gateway https://flag --ca flag.crt --data-dir /flag");
    EXPECT_THAT(options.gateways, ElementsAre("https://flag"));
    EXPECT_EQ(options.authority, "flag.crt");
    EXPECT_EQ(data_folder(options.data_dir).root, "/flag");
  }
}

TEST_F(FlagsAndVariables, TheVariablesAreDefaults) {
  const GatewayOptions options = parse("first");
  EXPECT_THAT(options.gateways, ElementsAre("https://one", "https://two"));
  EXPECT_EQ(options.authority, "variable.crt");
  EXPECT_EQ(data_folder(options.data_dir).root, "/variable");
}

TEST_F(FlagsAndVariables, ANamedFilesFolderBeatsTheVariableAndYieldsToTheFlag) {
  EXPECT_EQ(data_of("data_dir = \"/file\"", "/flag"), "/flag");
  EXPECT_EQ(data_of("data_dir = \"/file\"", ""), "/file/");
  EXPECT_EQ(data_of("", ""), "/variable");
}

}  // namespace
}  // namespace cw::cli
