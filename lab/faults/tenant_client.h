#pragma once

#include "lab/live/follower.h"
#include "lab/live/plan.h"

// What a tenant asks of the gateways, apart from following.
namespace cw::lab {

// A client that tries gateway number `first` before the others. Its answers may be `withheld` for so long,
// besides the usual wait.
Result<std::unique_ptr<http::Client>> open_gateways(const Plan& plan, const std::filesystem::path& token_file,
                                                    size_t first, Nanos withheld = 0);

struct Page {
  std::vector<Heard> verdicts;
  std::string cursor;
  bool at_end = false;
  Nanos complete_through = kLongAgo;  // The least that its freshness claims, by when it was asked for.
};

// kUnavailable if no answer could be had, and kInvalid if the answer made no sense.
Result<Page> read_page(http::Client& client, const std::string& chain, const std::string& cursor);

// Uses a tenant's client to try to read another tenant's chain, and to change its own. Returns what got
// through.
std::vector<std::string> try_overstepping(http::Client& client, const std::string& own_chain,
                                          const std::string& other_tenant, const std::string& other_chain);

}  // namespace cw::lab
