// How a Recovery finds the connection of a packet that the core has told of.
#include "verify/recover/recovery.h"

namespace cw::recover {

std::optional<std::optional<Connection>> Recovery::name(decide::Source at, Tag tag, Nanos lo, Nanos hi) {
  Source* source = find(at);
  if (source == nullptr) return std::optional<Connection>();
  const auto named = source->given.name(tag, {lo, hi}, source->log);
  if (!named && source->is_silent()) return std::optional<Connection>();
  return named;
}

std::optional<std::optional<Connection>> Recovery::name(const decide::Packet& packet) {
  const Given::Run* run = sources_[*index_of(packet.source)].given.holding(packet.place);
  if (run == nullptr) return std::optional<Connection>();
  return name(packet.source, packet.label, run->bounds.lo, run->bounds.hi);
}

Nanos Recovery::sent_by(const decide::Packet& packet) const {
  const Given::Run* run = sources_[*index_of(packet.source)].given.holding(packet.place);
  return run != nullptr ? run->bounds.hi : kLongAgo;
}

Nanos Recovery::survey(decide::Source entry, Nanos from) {
  const Source* source = find(entry);
  Nanos through = kForever;
  for (size_t index = 0; source != nullptr && index < source->below.size(); ++index) {
    Source& end = *source->below[index];
    if (!end.is_silent())
      through = std::min(through, end.given.survey(from - PassedServices::kMemory, end.log));
  }
  return through;
}

void Recovery::note_drop(const decide::Seen& entry, const Connection& name) {
  const Source* source = find(entry.source);
  if (source == nullptr) return;
  for (Source* end : source->below)
    end->given.services().add_drop(tap::Access::of(name), {entry.lo, entry.hi});
}

bool Recovery::had_served(const decide::Seen& entry, const Connection& name) {
  const Source* source = find(entry.source);
  return source != nullptr && std::ranges::any_of(source->below, [&](Source* end) {
           return end->given.services().had_served(tap::Access::of(name), {entry.lo, entry.hi});
         });
}

bool Recovery::passes_in_part(const decide::Seen& entry, const Connection& name) {
  const Source* source = find(entry.source);
  return source != nullptr && std::ranges::any_of(source->below, [&](Source* end) {
           return end->given.services().passes_in_part(tap::Access::of(name), {entry.lo, entry.hi});
         });
}

bool Recovery::may_be_unnamed(const decide::Seen& extra, const std::optional<Connection>& name) const {
  const std::optional<size_t> index = index_of(extra.source);
  if (!index || extra.source.point % 2 == 1) return false;
  return std::ranges::any_of(unnamed_, [&](const Unnamed& each) {
    if (each.function != sources_[*index].function || extra.lo > each.until) return false;
    const Selection selection(each.selectors);
    return !name || std::ranges::any_of(std::array{0, 1, 2, 3}, [&](int traits) {
      return selection.has(*name, {(traits & 1) != 0, (traits & 2) != 0});
    });
  });
}

bool Recovery::had_lookalikes(size_t point, Nanos since) const {
  return std::ranges::any_of(sources_, [&](const Source& source) {
    return source.id.point == point && source.last_lookalike >= since;
  });
}

uint64_t Recovery::oldest_needed(size_t index) const {
  const Source& source = sources_[index];
  const Given::Run* named =
      source.given.reaching(std::min({now_ - kNamesReach, unnamed_from_, marked_.answers().waiting_since()}));
  return (named != nullptr ? named->id : source.log.cursor()).number;
}

}  // namespace cw::recover
