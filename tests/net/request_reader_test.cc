#include "net/request_reader.h"

#include <gtest/gtest.h>

namespace cw::http {
namespace {

constexpr size_t kLimit = 64 << 10;
const std::string kChunked = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";

// The status of the refusal, 200 for a whole request, or 0 if it is unfinished.
int outcome(std::string_view request, size_t piece) {
  RequestReader reader(kLimit, 1 << 20);
  std::string unread;
  for (size_t at = 0; at < request.size(); at += piece) {
    unread += request.substr(at, piece);
    if (const auto refusal = reader.read(unread)) return refusal->status;
  }
  return reader.done() ? 200 : 0;
}

std::string times(size_t count, std::string_view text) {
  std::string all;
  while (count-- > 0) all += text;
  return all;
}

class RequestInPieces : public testing::TestWithParam<size_t> {};

TEST_P(RequestInPieces, HeadersMayFillTheLimitAndNoMore) {
  const std::string start = "GET / HTTP/1.1\r\n" + times(600, "A: " + std::string(95, 'x') + "\r\n") + "B: ";
  const size_t room = kLimit - start.size() - 4;
  EXPECT_EQ(outcome(start + std::string(room, 'x') + "\r\n\r\n", GetParam()), 200);
  EXPECT_EQ(outcome(start + std::string(room + 1, 'x') + "\r\n\r\n", GetParam()), 431);
}

TEST_P(RequestInPieces, NoTrailerIsTooLongToAnswer) {
  for (size_t size = kLimit - 16; size <= kLimit + 2; ++size) {
    for (const std::string& field : {"a:" + std::string(size, 'x'), std::string(size, 'x') + ":"}) {
      const std::string end = "0\r\n" + field + "\r\n\r\n";
      EXPECT_EQ(outcome(kChunked + end, GetParam()), end.size() <= kLimit ? 200 : 431) << size;
    }
  }
}

TEST_P(RequestInPieces, LongFoldedFieldsAndChunkExtensionsAreRefused) {
  const std::string folded = "A: a\r\n" + times(100, " " + std::string(99, 'x') + "\r\n") + "\r\n";
  EXPECT_EQ(outcome("GET / HTTP/1.1\r\n" + folded, GetParam()), 431);
  EXPECT_EQ(outcome(kChunked + "0\r\n" + folded, GetParam()), 431);
  EXPECT_EQ(outcome(kChunked + "1;" + std::string(kLimit, 'x') + "\r\n", GetParam()), 431);
}

TEST_P(RequestInPieces, ABodyMayComeInManySmallChunks) {
  EXPECT_EQ(outcome(kChunked + times(30'000, "1\r\nx\r\n") + "0\r\n\r\n", GetParam()), 200);
}

INSTANTIATE_TEST_SUITE_P(Bytes, RequestInPieces, testing::Values(997, 16 << 10, 1 << 20));

TEST(RequestReader, N1970_TheLastChunkMayBeCutAnywhere) {
  for (const auto& [body, status] : {std::pair("0\r\n\r\n", 200),
                                     {"00\r\n\r\n", 200},
                                     {"0\r\nA: b\r\n\r\n", 200},
                                     {"1\r\n0\r\n0\r\n\r\n", 200},
                                     {"0\r\n\rx\r\n\r\n", 400},
                                     {"0\r\n\r", 0}}) {
    const std::string request = kChunked + body;
    for (size_t piece = 1; piece <= request.size(); ++piece)
      EXPECT_EQ(outcome(request, piece), status) << body << " in pieces of " << piece;
  }
}

TEST(RequestReader, LeavesTheNextRequestUnread) {
  RequestReader reader(kLimit, 10);
  std::string bytes = "PUT /a HTTP/1.1\r\nContent-Length: 2\r\n\r\nhiGET /b";
  ASSERT_FALSE(reader.read(bytes));
  EXPECT_EQ(reader.take().body, "hi");
  EXPECT_EQ(bytes, "GET /b");
}

}  // namespace
}  // namespace cw::http
