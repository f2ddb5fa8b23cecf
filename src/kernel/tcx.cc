#include "kernel/tcx.h"

#include <fmt/format.h>
#include <linux/bpf.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "kernel/keeper.h"

namespace cw::kernel {
namespace {

// Debian 12's headers and libbpf lack tcx. These are its parts of bpf_attr.
constexpr uint32_t kIngress = 46;
constexpr uint32_t kEgress = 47;
constexpr uint32_t kReplace = 1 << 2;          // BPF_F_REPLACE
constexpr uint32_t kFirst = 1 << 3;            // BPF_F_BEFORE
constexpr uint32_t kBehind = 1 << 4 | 1 << 5;  // BPF_F_AFTER and BPF_F_ID
constexpr uint32_t kMostPrograms = 64;

struct Query {
  uint32_t interface = 0;
  uint32_t hook = 0;
  uint64_t flags = 0;
  uint32_t* programs = nullptr;
  uint64_t count = 0;
  uint64_t other_lists[3] = {};
  uint64_t revision = 0;
};

struct Change {
  uint32_t interface = 0;
  int function = 0;
  uint32_t hook = 0;
  uint32_t flags = 0;
  uint32_t replaced = 0;
  uint32_t behind = 0;
  uint64_t revision = 0;
};

struct NewLink {
  int function = 0;
  uint32_t interface = 0;
  uint32_t hook = 0;
  uint32_t flags = 0;
  uint64_t behind = 0;
  uint64_t revision = 0;
};

int ask(bpf_cmd command, auto&& request) {
  const RtnlWait wait;
  return syscall(SYS_bpf, command, &request, sizeof request);
}

uint32_t hook_of(const Tcx& tcx) { return tcx.direction == Point::Direction::kRx ? kIngress : kEgress; }

// At the place behind this program, or with 0 the first.
Change change_to(const Tcx& tcx, const Tcx::List& list, int function, uint32_t behind) {
  return {static_cast<uint32_t>(tcx.interface),
          function,
          hook_of(tcx),
          behind != 0 ? kBehind : kFirst,
          0,
          behind,
          list.revision};
}

// A chain's taps all attach at about one moment.
int insert(const Tcx& tcx, int function, const Tcx::RunsEarlier& runs_earlier, Tcx::List list,
           int (*make)(const Change&)) {
  for (;; list = tcx.list()) {
    const auto earlier = std::find_if(list.programs.rbegin(), list.programs.rend(), runs_earlier);
    const int result = make(change_to(tcx, list, function, earlier != list.programs.rend() ? *earlier : 0));
    if (result >= 0 || errno != ESTALE) return result;
  }
}

sockaddr_un name_of(uint32_t program, uint16_t priority) {
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(&name.sun_path[1], "chainwitness/program/{}/priority/{}", program, priority);
  return name;
}

bool has_priority(uint32_t program, uint16_t priority) {
  const io::Descriptor asker(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_un name = name_of(program, priority);
  return connect(asker.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0;
}

}  // namespace

// Each attachment, detachment or replacement raises the revision by one. A program that has come may have
// replaced one that has gone, unless it is known to have been attached.
bool Tcx::List::hides_changes_since(const List& earlier) const {
  const auto is_new = [&](uint32_t each) { return std::ranges::count(earlier.programs, each) == 0; };
  const uint64_t come = std::ranges::count_if(programs, is_new);
  const uint64_t gone = earlier.programs.size() + come - programs.size();
  const uint64_t attached = std::ranges::count_if(
      programs, [&](uint32_t each) { return is_new(each) && has_priority(each, kSecondOfTagger); });
  return revision - earlier.revision > attached + std::max(come - attached, gone);
}

Tcx::List Tcx::list() const {
  List list{std::vector<uint32_t>(kMostPrograms)};
  Query query{static_cast<uint32_t>(interface), hook_of(*this), 0, list.programs.data(), kMostPrograms};
  if (ask(BPF_PROG_QUERY, query) != 0) return {};
  list.programs.resize(query.count);
  list.revision = query.revision;
  return list;
}

bool Tcx::has(uint32_t program) const { return std::ranges::count(list().programs, program) > 0; }

bool Tcx::attach(int function, const RunsEarlier& runs_earlier, const List& presumed) const {
  return insert(*this, function, runs_earlier, presumed,
                [](const Change& change) { return ask(BPF_PROG_ATTACH, change); }) == 0;
}

io::Descriptor Tcx::link(int function, const RunsEarlier& runs_earlier, const List& presumed) const {
  return io::Descriptor(insert(*this, function, runs_earlier, presumed, [](const Change& at) {
    return ask(BPF_LINK_CREATE,
               NewLink{at.function, at.interface, at.hook, at.flags, at.behind, at.revision});
  }));
}

bool Tcx::replace(int former, int function) const {
  return ask(BPF_PROG_ATTACH, Change{static_cast<uint32_t>(interface), function, hook_of(*this), kReplace,
                                     static_cast<uint32_t>(former)}) == 0;
}

// To open another's program takes CAP_SYS_ADMIN, so it is named by its place.
void Tcx::detach(uint32_t program) const {
  for (;;) {
    const List now = list();
    const auto found = std::ranges::find(now.programs, program);
    if (found == now.programs.end()) return;
    const uint32_t before = found != now.programs.begin() ? found[-1] : 0;
    if (ask(BPF_PROG_DETACH, change_to(*this, now, 0, before)) == 0 || errno != ESTALE) return;
  }
}

io::Descriptor announce_priority(uint32_t program, uint16_t priority) {
  io::Descriptor sign(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const sockaddr_un name = name_of(program, priority);
  // If the name is taken, it is announced all the same.
  std::ignore = bind(sign.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name);
  return sign;
}

bool has_priority_below(uint32_t program, uint16_t priority) {
  return std::ranges::any_of(std::views::iota(uint16_t{1}, priority), std::bind_front(has_priority, program));
}

}  // namespace cw::kernel
