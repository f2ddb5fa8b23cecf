#include "control/joining.h"

#include <gmock/gmock.h>

#include "control/commands.h"
#include "control/incarnation.h"
#include "control/join_token.h"
#include "control/seed.h"
#include "control/token.h"
#include "raft/memory_store.h"

namespace cw::control {
namespace {

using ::testing::HasSubstr;

class Joining : public ::testing::Test {
 protected:
  using Kind = pb::NodeSpec;
  static constexpr Nanos kWeek = 7 * 24 * 3600 * kSecond;

  static pb::NodeSpec spec(const std::string& name, Kind::Role role, const std::string& server) {
    pb::NodeSpec node;
    node.set_name(name);
    node.set_role(role);
    node.set_host(server);
    node.set_rpc_address(server + ".example:1");
    node.set_packet_address(server + ".example:2");
    return node;
  }

  Joining() {
    pb::ApplySpecs specs;
    for (const auto& node : {spec("ledger", Kind::LEDGER, "store"), spec("gateway", Kind::GATEWAY, "front"),
                             spec("old-tagger", Kind::TAGGER, "old")})
      *specs.add_nodes() = node;
    pb::ControlCommand command;
    *command.mutable_seed() = *make_seed(specs, "operator", 1, 1);
    EXPECT_EQ(run(command), "");
    pass(0);
  }

  std::string run(pb::ControlCommand command) {
    stamp(command, wall_, [this] { return ++counter_; }, kEdition);
    return execute(state_, command).error();
  }

  void pass(Nanos time) {
    pb::ControlCommand command;
    command.set_set_certificate_time(wall_ += time);
    EXPECT_EQ(run(command), "");
  }

  // Leaves the token in `token_`.
  std::string invite(const std::string& server = "new", const std::string& node = "tagger",
                     Kind::Role role = Kind::TAGGER, const std::string& host = "new.example") {
    pb::ControlCommand command;
    pb::Invitation& invitation = *command.mutable_invite();
    pb::Identity& holder = *invitation.mutable_holder();
    holder.set_server(server);
    holder.set_host(host);
    holder.add_nodes()->set_name(node);
    holder.mutable_nodes(0)->set_role(role);
    holder.mutable_nodes(0)->set_port(1);
    token_ = JoinToken::make(holder, authority_);
    invitation.set_token_key(token_->key());
    invitation.set_authority(authority_);
    invitation.set_expires(wall_ + kUsualInvitationLife);
    command.mutable_author()->mutable_credential()->set_hash(hash_token("operator"));
    command.mutable_author()->mutable_credential()->set_expires(kForever);
    return run(command);
  }

  std::string send(const pb::JoinRequest& request) {
    pb::ControlCommand command;
    *command.mutable_join()->mutable_request() = request;
    command.mutable_join()->set_authority(authority_);
    command.mutable_join()->set_life(kWeek);
    return run(command);
  }
  std::string join(const std::string& key = "key") { return send(token_->request_for(key)); }

  void expel() {
    pb::ControlCommand command;
    command.set_expel_server("new");
    EXPECT_EQ(run(command), "");
  }

  std::string admit(uint64_t enrolment) {
    pb::ControlCommand command;
    command.mutable_admit()->set_server("new");
    command.mutable_admit()->set_enrolment(enrolment);
    return run(command);
  }

  void register_node(const pb::NodeSpec& node) {
    pb::ControlCommand command;
    *command.mutable_apply()->add_nodes() = node;
    EXPECT_EQ(run(command), "");
  }

  void remove_node(const std::string& name) {
    pb::ControlCommand command;
    command.set_expel_node(name);
    EXPECT_EQ(run(command), "");
  }

  std::vector<std::string> nodes_of_new() const {
    std::vector<std::string> names;
    for (const pb::NodeSpec& node : nodes_of_server(state_, "new")) names.push_back(node.name());
    return names;
  }

  // With settings that list only the ledger node.
  void restore() {
    pb::ApplySpecs specs;
    *specs.add_nodes() = spec("ledger", Kind::LEDGER, "store");
    const auto founding =
        seed_command(*make_seed(specs, "operator", 1, 1), wall_, [this] { return ++counter_; });
    ASSERT_TRUE(reincarnate(state_, *plan_restore(state_, {}, wall_, 1), founding));
  }

  const pb::Identity& holder() const { return state_.invitations().at("new").holder(); }

  ClusterState state_;
  Nanos wall_ = 1000 * kWeek;
  uint64_t counter_ = 0;
  std::string authority_ = hash_token("authority");
  std::optional<JoinToken> token_;
};

TEST_F(Joining, ATokenServesOneKeyOnEveryReplica) {
  ASSERT_EQ(invite(), "");
  ASSERT_EQ(join("first"), "");
  raft::Batch rows;
  state_.flush(rows);
  raft::MemoryStore store;
  ASSERT_TRUE(store.write(rows));
  state_ = ClusterState();
  ASSERT_TRUE(state_.load(store));
  EXPECT_THAT(join("second"), HasSubstr("was used at"));
  EXPECT_EQ(join("first"), "");
}

TEST_F(Joining, ARepeatOutlastsTheTokenButGetsNoYoungerCertificate) {
  ASSERT_EQ(invite(), "");
  ASSERT_EQ(join(), "");
  const std::string first = holder().SerializeAsString();
  pass(kWeek / 2);
  EXPECT_EQ(join(), "");
  EXPECT_EQ(holder().SerializeAsString(), first);
  pass(kWeek);
  EXPECT_THAT(join(), HasSubstr("its certificate has expired"));
}

TEST_F(Joining, ATokenExpires) {
  ASSERT_EQ(invite(), "");
  wall_ += kUsualInvitationLife;
  EXPECT_THAT(join(), HasSubstr("the token expired at"));
  wall_ -= 1;
  EXPECT_EQ(join(), "");
}

TEST_F(Joining, AFastClockMakesNoLongLivedToken) {
  wall_ += kWeek;
  ASSERT_EQ(invite(), "");
  wall_ -= kWeek;
  EXPECT_THAT(join(), HasSubstr("was made at"));
}

TEST_F(Joining, AnOverheardRequestServesNoOtherKey) {
  ASSERT_EQ(invite(), "");
  pb::JoinRequest request = token_->request_for("honest");
  request.set_public_key("thief's");
  EXPECT_THAT(send(request), HasSubstr("unknown"));
  request.clear_signature();
  EXPECT_THAT(send(request), HasSubstr("unknown"));
  EXPECT_EQ(join("honest"), "");
}

TEST_F(Joining, AnEditedTokenIsUnknown) {
  ASSERT_EQ(invite("other", "its-tagger"), "");
  ASSERT_EQ(invite(), "");
  const std::string text = token_->text();
  for (const auto& [from, to] :
       {std::pair<std::string, std::string>("/tagger/", "/ledger/"), {"/new/", "/other/"}}) {
    token_ = *JoinToken::parse(std::string(text).replace(text.find(from), from.size(), to));
    EXPECT_THAT(join(), HasSubstr("unknown")) << to;
  }
  for (size_t size = 0; size < text.size(); ++size) EXPECT_FALSE(JoinToken::parse(text.substr(0, size)));
  token_ = *JoinToken::parse(text);
  EXPECT_EQ(join(), "");
}

TEST_F(Joining, ALaterTokenEndsTheOneBefore) {
  ASSERT_EQ(invite(), "");
  const JoinToken first = *token_;
  const uint64_t enrolment = holder().enrolment();
  wall_ -= kSecond;
  ASSERT_EQ(invite(), "");
  EXPECT_THAT(send(first.request_for("key")), HasSubstr("replaced"));
  EXPECT_GT(holder().enrolment(), enrolment);
}

TEST_F(Joining, ATokenEndsWithTheCredentialThatMadeIt) {
  ASSERT_EQ(invite(), "");
  pb::ControlCommand command;
  command.set_rotate_operator_token(hash_token("another"));
  ASSERT_EQ(run(command), "");
  EXPECT_THAT(join(), HasSubstr("no longer valid"));
}

TEST_F(Joining, ANewAuthorityEndsEvenARepeat) {
  ASSERT_EQ(invite(), "");
  ASSERT_EQ(join(), "");
  authority_ = hash_token("after a restore");
  EXPECT_THAT(join(), HasSubstr("before a restore"));
}

TEST_F(Joining, AnExpelledServerCanNeitherJoinNorRepeatNorBeInvited) {
  for (const bool was_used : {false, true}) {
    ASSERT_EQ(invite(), "");
    if (was_used) {
      ASSERT_EQ(join(), "");
    }
    const JoinToken token = *token_;
    expel();
    EXPECT_THAT(join(), HasSubstr("was expelled"));
    EXPECT_THAT(invite(), HasSubstr("was expelled"));
    ASSERT_EQ(admit(wall_ + kWeek * (1 + was_used)), "");
    EXPECT_THAT(send(token.request_for("key")), HasSubstr("was expelled"));
  }
}

TEST_F(Joining, ASlowClockAdmitsNoJoinedCertificateAgain) {
  ASSERT_EQ(invite(), "");
  ASSERT_EQ(join(), "");
  expel();
  EXPECT_THAT(admit(holder().enrolment()), HasSubstr("would count again"));
  EXPECT_EQ(admit(holder().enrolment() + 1), "");
  EXPECT_FALSE(state_.trust().standing(holder()));
}

TEST_F(Joining, NoTokenGivesPowerOverTheCluster) {
  EXPECT_THAT(invite("new", "mine", Kind::LEDGER), HasSubstr("needs a bundle"));
  EXPECT_THAT(invite("new", "mine", Kind::GATEWAY), HasSubstr("needs a bundle"));
  EXPECT_THAT(invite("store", "mine", Kind::VERIFIER), HasSubstr("ledger 'ledger' runs on"));
  EXPECT_THAT(invite("new", "mine", Kind::TAGGER, "front.example"), HasSubstr("gateway 'gateway' runs on"));
  EXPECT_TRUE(state_.invitations().empty());
}

TEST_F(Joining, NoTokenTakesAnotherServersNode) {
  EXPECT_THAT(invite("new", "old-tagger"), HasSubstr("of server 'old'"));
  ASSERT_EQ(invite("other"), "");
  EXPECT_THAT(invite(), HasSubstr("has been invited to run 'tagger'"));
  pass(kUsualInvitationLife);
  ASSERT_EQ(invite(), "");

  pb::ControlCommand registration;
  *registration.mutable_apply()->add_nodes() = spec("tagger", Kind::TAGGER, "bundled");
  ASSERT_EQ(run(registration), "");
  EXPECT_THAT(join(), HasSubstr("of server 'bundled'"));
}

TEST_F(Joining, ARemovedNodeStaysOut) {
  ASSERT_EQ(invite("old", "old-tagger"), "");
  pb::ControlCommand removal;
  removal.set_expel_node("old-tagger");
  ASSERT_EQ(run(removal), "");
  EXPECT_THAT(join(), HasSubstr("was removed"));
}

TEST_F(Joining, V501_AServerHasWhatItHasJoinedForOrRegisteredUntilThatIsRemoved) {
  ASSERT_EQ(invite(), "");
  EXPECT_THAT(nodes_of_new(), testing::IsEmpty());
  ASSERT_EQ(join(), "");
  EXPECT_THAT(nodes_of_new(), testing::ElementsAre("tagger"));
  register_node(spec("tagger", Kind::TAGGER, "new"));
  register_node(spec("verifier", Kind::VERIFIER, "new"));
  EXPECT_THAT(nodes_of_new(), testing::ElementsAre("tagger", "verifier"));
  restore();
  EXPECT_THAT(nodes_of_new(), testing::ElementsAre("tagger"));
  remove_node("tagger");
  EXPECT_THAT(nodes_of_new(), testing::IsEmpty());
}

TEST_F(Joining, V501_NoInvitationMovesAnInlineTapThatHasAChain) {
  register_node(spec("tagger", Kind::TAGGER, "new"));
  register_node(spec("exit", Kind::EXIT, "old"));
  EXPECT_EQ(invite("new", "tagger", Kind::TAGGER, "elsewhere.example"), "");
  pb::ControlCommand command;
  command.mutable_apply()->add_tenants()->set_name("acme");
  command.mutable_apply()->mutable_tenants(0)->set_token_hash(hash_token("acme"));
  pb::ChainSpec& chain = *command.mutable_apply()->add_chains();
  chain.set_tenant("acme");
  chain.set_name("web");
  chain.set_vni(1);
  chain.set_tagger("tagger");
  chain.set_exit("exit");
  chain.set_egress_address("out:4789");
  ASSERT_EQ(run(command), "");
  EXPECT_THAT(invite("new", "tagger", Kind::TAGGER, "elsewhere.example"), HasSubstr("is inline at"));
  EXPECT_EQ(invite(), "");
}

TEST_F(Joining, V509_ARestoreMakesNoSpareOfAJoinedServerThatHadTaps) {
  ASSERT_EQ(invite("new", "verifier", Kind::VERIFIER), "");
  ASSERT_EQ(join(), "");
  register_node(spec("verifier", Kind::VERIFIER, "new"));
  register_node(spec("tagger", Kind::TAGGER, "new"));
  remove_node("tagger");
  for (int restores = 0; restores < 2; ++restores) {
    restore();
    register_node(spec("verifier", Kind::VERIFIER, "new"));
    EXPECT_FALSE(state_.is_spare(state_.work("verifier").host, state_.ledger_hosts()));
  }
}

TEST_F(Joining, V509_AJoinedSpareStaysOne) {
  ASSERT_EQ(invite("new", "verifier", Kind::VERIFIER), "");
  register_node(spec("verifier", Kind::VERIFIER, "new"));
  restore();
  register_node(spec("verifier", Kind::VERIFIER, "new"));
  EXPECT_TRUE(state_.is_spare(state_.work("verifier").host, state_.ledger_hosts()));
}

}  // namespace
}  // namespace cw::control
