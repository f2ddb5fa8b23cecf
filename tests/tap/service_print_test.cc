#include "tap/service_print.h"

#include <gtest/gtest-spi.h>

namespace cw::tap {
namespace {

Connection to(uint8_t server, uint16_t port) {
  return {
      .src = {10, 0, 0, 1}, .dest = {10, 0, 1, server}, .src_port = 40'000, .dest_port = port, .proto = 6};
}

TEST(PoolServices, G17_APortThatKeepsGoingToNewServersIsOneService) {
  PoolServices services;
  for (uint8_t server = 1; server < 20; ++server) services.print(to(server, 443));
  const uint16_t web = services.print(to(20, 443));
  EXPECT_EQ(services.print(to(21, 443)), web);
  EXPECT_EQ(services.print(to(22, 22)), service_print(to(22, 22)));
}

TEST(PoolServices, AFewServersStayApartSoThatAScanOfTheirNeighboursIsNoBlackout) {
  PoolServices services;
  for (int i = 0; i < 100; ++i)
    EXPECT_EQ(services.print(to(1 + i % 12, 443)), service_print(to(1 + i % 12, 443)));
}

TEST(PoolServices, Open_G17_AndSoDoTwentyServers) {
  PoolServices services;
  std::set<uint16_t> passed;
  for (int i = 0; i < 100; ++i) passed.insert(services.print(to(1 + i % 20, 443)));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(passed.contains(services.print(to(99, 443)))), "passed");
}

}  // namespace
}  // namespace cw::tap
