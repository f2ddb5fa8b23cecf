#include "captures/excuses.h"

#include <fmt/format.h>

namespace cw::verify {

std::vector<std::string> Excuses::describe(const std::vector<std::string>& names) const {
  std::vector<std::string> sentences;
  sentences.reserve(packets_.size());
  for (const auto& [key, packets] : packets_) {
    const auto& [from, to, what, undeclared] = key;
    sentences.push_back(fmt::format("from {} to {}, {} {} {}", names[from], names[to], packets,
                                    packets == 1 ? "packet has" : "packets have", what));
    if (!undeclared.empty())
      sentences.back() += fmt::format(", and cannot be clean without --link-changes {}", undeclared);
  }
  return sentences;
}

}  // namespace cw::verify
