#include "gateway/tenant/feed_cursor.h"

#include "base/text.h"
#include "base/wire.h"
#include "gateway/tenant/params.h"

namespace cw::node::tenant {
namespace {

constexpr size_t kBytes = sizeof(uint64_t);

uint64_t keyed_number(const Key& key, std::string_view use, Source group, uint64_t number) {
  const std::string bytes = key.derive(fmt::format("{} {} {}", use, group, number)).to_bytes();
  return Reader(bytes).fixed(kBytes);
}

// A tag of the position, and the position under a mask that the tag gives. So every gateway seals it alike.
std::string seal(const Key& key, Source group, uint64_t position) {
  const uint64_t tag = keyed_number(key, "tag", group, position);
  std::string bytes;
  Writer(bytes).fixed(tag, kBytes);
  Writer(bytes).fixed(position ^ keyed_number(key, "mask", group, tag), kBytes);
  return format_hex(bytes);
}

std::optional<uint64_t> unseal(const Key& key, Source group, std::string_view text) {
  const auto bytes = parse_hex(text);
  if (!bytes || bytes->size() != 2 * kBytes) return std::nullopt;
  Reader in(*bytes);
  const uint64_t tag = in.fixed(kBytes);
  const uint64_t position = in.fixed(kBytes) ^ keyed_number(key, "mask", group, tag);
  return tag == keyed_number(key, "tag", group, position) ? std::optional(position) : std::nullopt;
}

// The revision is no secret, so it is only checked.
std::string check_of(const Key& key, uint64_t revision) {
  return fmt::format("s{:08x}", static_cast<uint32_t>(keyed_number(key, "tag", kSettings, revision)));
}

}  // namespace

uint64_t FeedCursor::at(Source source) const {
  const auto found = positions.find(source);
  return found == positions.end() ? 0 : found->second;
}

void FeedCursor::advance(Source source, uint64_t position) {
  if (position <= at(source)) return;
  positions[source] = position;
  plain.erase(source);
}

std::string FeedCursor::format(const Key& key) const {
  std::string text = fmt::format("{}_{}", at(kSettings), check_of(key, at(kSettings)));
  for (const auto& [source, position] : positions) {
    if (source == kSettings) continue;
    text += plain.contains(source) ? fmt::format("_{}-{}", source, position)
                                   : fmt::format("_{}-x{}", source, seal(key, source, position));
  }
  return chain == 0 ? text : fmt::format("{}_c{}", text, chain);
}

Result<FeedCursor> FeedCursor::parse(const Key& key, Source last_group, std::string_view text) {
  // After the revision come at most its check, a position and a time for each group, and a chain.
  if (std::ranges::count(text, '_') > 2 * int64_t{last_group} + 2)
    return fail(Code::kInvalid, "it has more parts than any cursor of this cluster's incident feed");
  const Error malformed = fail(Code::kInvalid, "'{}' is not a cursor of the incident feed", text);
  const std::vector<std::string_view> parts = split(text, '_');
  const auto revision = parse_count(parts[0], 0, INT64_MAX);
  if (!revision) return malformed;
  FeedCursor cursor;
  cursor.advance(kSettings, *revision);
  for (const std::string_view part : std::span(parts).subspan(1)) {
    if (part.starts_with('s') && part == check_of(key, *revision)) continue;
    if (const auto chain = parse_count(part.starts_with('c') ? part.substr(1) : "", 1, UINT32_MAX)) {
      cursor.chain = *chain;
      continue;
    }
    const std::vector<std::string_view> pair = split(part, '-');
    const auto group = parse_count(pair.front(), 1, last_group);
    if (pair.size() != 2 || !group) return malformed;
    // Earlier releases gave a time for a silent group. It is read from its start, which skips nothing.
    if (pair.back().starts_with('t') && parse_count(pair.back().substr(1), 0, INT64_MAX)) continue;
    if (cursor.positions.contains(*group)) return malformed;
    if (const auto position = parse_count(pair.back(), 0, INT64_MAX)) {
      cursor.advance(*group, *position);
      cursor.plain.insert(*group);
      continue;
    }
    const auto position = unseal(key, *group, pair.back().starts_with('x') ? pair.back().substr(1) : "");
    if (!position) return malformed;
    cursor.advance(*group, *position);
  }
  return cursor;
}

}  // namespace cw::node::tenant
