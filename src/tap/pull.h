#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "base/runtime.h"
#include "tap/tally.h"

// The one call by which a verifier reads a tap, for all the chains that they share.
//
// The tap remembers a cursor for each log in a session, and answers only with what is new, so an idle
// chain costs nothing. A verifier has one pull in flight in a session. After any failure it opens a new
// session and subscribes again from where it stands.
namespace cw::tap {

inline constexpr Method kPull = 1;

inline constexpr Method kPortStates = 8;  // PortStates -> PortStates
inline constexpr Method kSurvey = 7;      // SurveyRequest -> TapSurvey, once that time is over.
inline constexpr Nanos kLongestSurvey = 20 * kSecond;

struct LogKey {
  ChainId chain = 0;
  uint8_t function = 0;  // Witness only: the function's place in the chain, from 0.
  Side side = Side::kIn;

  auto operator<=>(const LogKey&) const = default;
};

// Sets the cursor to `run` of `log`. If the tap no longer has that log, it takes its oldest of
// `settings_version` or later, or else its latest, and if it has let
// that run go, the oldest that it has. A log of earlier settings is read to its end before the next begins.
// The first news after a subscription always has a LogStart. A tap that
// does not know the chain yet keeps the subscription, and sends the news when it does.
struct Subscribe {
  static constexpr uint64_t kNextRun =
      UINT64_MAX;  // As `run`: passes over all that the tap has logged so far.

  LogKey key;
  LogId log = 0;
  uint64_t run = 0;
  uint32_t settings_version = UINT32_MAX;  // A Release has none.
  std::optional<Tallying> tallying;        // If set, the news has tallies in place of runs.

  bool operator==(const Subscribe&) const = default;
};

// Runs before `run` will not be asked for again. Unless it is 0, nor will those of earlier logs.
using Release = Subscribe;

struct Question {
  LogKey key;
  LogId log = 0;
  uint64_t run = 0;
  uint32_t sums = 0;    // If 0, asks for the details of `run`; else for this many runs' sums from `run` on.
  bool shares = false;  // Asks instead for the shares of the round that `run` ends, which come as sums.

  bool operator==(const Question&) const = default;
};

struct TimingReport {
  ChainId chain = 0;
  timing::Report report;

  bool operator==(const TimingReport&) const = default;
};

// Bytes of a VXLAN datagram. A link that takes this many takes every frame whose cutting could be in doubt:
// 1,500 bytes with all their headers and tags.
inline constexpr uint32_t kAnyLength = 1600;

// What the verifier knows of a chain's path, for its taggers. It is sent when it changes, and after each
// LogStart of theirs.
struct PathLimits {
  ChainId chain = 0;
  timing::Harm harm;
  uint32_t longest_datagram = 0;  // The least of the chain's News. 0 unless it is known, and of any use.

  bool operator==(const PathLimits&) const = default;
};

// Tells a tap what others shed of a chain. A packet that only some taps log is dear to decide.
struct ShedOrder {
  ChainId chain = 0;

  // A tagger or an exit sheds what the witness at the other end of its only link does. That link is not
  // judged for those connections anyway, so no finding is lost. No witness obeys, since it has another hop.
  ShedShare share;
  uint32_t key_print = 0;  // As in Lapse.

  // The highest that a tap of the same machine has chosen for itself. A tap heeds it only while it has no
  // time for the chain's tenant itself, and still logs an eighth of what it would.
  uint16_t level = 0;

  bool operator==(const ShedOrder&) const = default;
};

// How a reader has placed the tap's clock on its own. The tap hands it on to a chain's next reader, which
// learns from those of all the chain's taps whether a clock stood still while nobody was reading.
struct Placing {
  uint64_t reader = 0;  // Names the clock of the times below.
  Nanos time = 0;       // Then `offset` led from the tap's clock to that one, to within `error`.
  Nanos offset = 0;
  Nanos error = 0;
  Nanos doubt_until = kLongAgo;  // One of the two last stood still before this.

  bool operator==(const Placing&) const = default;
};

struct Pull {
  uint64_t session = 0;         // Random.
  uint64_t sequence = 0;        // 0 opens the session. Anything but the next number is refused (kConflict).
  bool questions_only = false;  // Closes no run and brings no news; `through` is then unset.
  std::vector<LogKey> unsubscribe;  // Applied before `subscribe`.
  std::vector<Subscribe> subscribe;
  std::vector<Release> release;
  std::vector<Question> questions;
  std::vector<TimingReport> reports;

  // Sorted. If there are any, the pull closes and brings only their runs, and `through` speaks only for them.
  std::vector<ChainId> only;

  std::optional<Placing> placing;
  std::vector<PathLimits> limits;

  // How long packets wait for the verifier's threads, in whole milliseconds. 0 if it runs on another machine.
  Nanos wait = 0;

  std::vector<ShedOrder> orders;

  bool operator==(const Pull&) const = default;
};

// Says where the runs that follow stand. It is sent after a subscription, when a change of settings
// begins a new log, when instances have joined or left, and when the log overran the cursor.
struct LogStart {
  LogId log = 0;
  uint32_t settings_version = 0;
  uint64_t run = 0;
  Nanos since = 0;      // Every packet of the chain that the tap handled after this is in `run` or later.
  uint64_t blocks = 0;  // How many a tagger closed in the runs before.

  // The reader has had all of the log of the settings before, and no packet is missing between the two.
  bool continues = false;

  // The latest of the reader that last sent a release for this chain, or else of its first.
  std::optional<Placing> placing;
  uint32_t instances_version = 0;  // The chain's, as far as the tap has heard.

  // The reader has had all of the log before. If `log` is 0, the tap has no other.
  bool follows_end = false;

  bool operator==(const LogStart&) const = default;
};

struct News {
  LogKey key;
  std::optional<LogStart> start;
  std::vector<Run> runs;

  // Set, and sent in every answer, while this log is complete only up to an earlier time than the
  // answer's: a witness waits on its function, or the answer was full.
  std::optional<Nanos> through;

  std::vector<Tally> tallies;

  uint32_t longest_datagram = kAnyLength;  // That an inline tap's links take from it, for this chain.

  bool operator==(const News&) const = default;
};

// Both lists are empty if the tap no longer has what was asked for.
struct Evidence {
  Question question;
  std::vector<Detail> details;
  std::vector<Sum> sums;

  bool operator==(const Evidence&) const = default;
};

struct PullAnswer {
  uint64_t boot = 0;  // Random for each start of the tap; names its clock.
  Nanos now = 0;

  // Every packet that reached this tap (for a tagger: was read) up to this time is in a run sent in this
  // session, or is counted in a lapse sent in this session. No later run has an earlier packet.
  Nanos through = 0;

  std::optional<Nanos> wall_offset;  // A tagger's. Added to `now`, gives its wall clock.

  // Its machine last slept before this. The clock counts a sleep, but only roughly.
  std::optional<Nanos> woke;

  // As Runtime names it. Only the first answer of a session has it.
  std::optional<uint64_t> machine;

  bool more = false;  // The answer was full: pull again at once.

  // Those new to this session, of no chain or of one that it subscribes to. Each is sent once, and never
  // amended.
  std::vector<Lapse> lapses;
  std::vector<News> news;
  std::vector<Evidence> evidence;  // One for each question, in order.

  bool operator==(const PullAnswer&) const = default;
};

std::string encode(const Pull& pull);
std::string encode(const PullAnswer& answer);
Result<Pull> decode_pull(std::string_view bytes);

// Refuses an answer that would weigh more than `room`. Each lapse, news, detail and sum weighs 1.
Result<PullAnswer> decode_pull_answer(std::string_view bytes, size_t room = SIZE_MAX);

}  // namespace cw::tap
