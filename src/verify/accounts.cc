#include "verify/accounts.h"

namespace cw::verify {

void Accounts::add(Digest digest, uint8_t hop, bool missing, Nanos time,
                   const std::optional<Connection>& connection) {
  Account& account = accounts_.try_emplace(digest, Account{time, time, time}).first->second;
  account.last = std::max(account.last, time);
  if (connection) account.connection = connection;
  Balance& balance = account.by_hop[hop];
  balance.now += missing ? -1 : 1;
  next_due_ = std::min(next_due_, account.due());

  // What a tap missed may have put any number of copies out of step, for as long as they stay so.
  const Exposure::Entry* entry = evidence_.hops[hop].exposure.find_recent(digest, kLongAgo);
  const Nanos from = std::min(time, entry != nullptr ? entry->opened : time) - kTerm;
  const bool may_be_told = time + kTerm < began_ + kClockError || evidence_.had_old_copies(digest);
  account.waived |= may_be_told || unbounded(from, time);
  if (entry != nullptr && entry->exposed())
    balance.slack =
        std::max(balance.slack, excusable(hop, entry->since - kOvertakenLimit, time + kOvertakenLimit));
}

// Whether a tap may have missed any number of packets in that time.
bool Accounts::unbounded(Nanos from, Nanos to) const {
  return std::ranges::any_of(evidence_.logs, [&](const PointLog& log) {
    return log.trouble.unbounded(from + kTerm, to) || log.trouble.guessed(from, to) ||
           log.trouble.blind(from + kTerm - kOvertakenLimit, to);
  });
}

// How many packets the lapses of that time allow for. Only the hop's own two ends can change its count.
// Budgets count in full, since other packets may have spent those that were the copies'.
uint64_t Accounts::excusable(uint8_t hop, Nanos from, Nanos to) const {
  uint64_t packets = 0;
  for (const Trouble::Budget& budget : evidence_.logs[hop].trouble.budgets(from, to))
    packets += budget.kind == tap::Lapse::Kind::kOverflow ? 0 : budget.packets;
  for (const Trouble::Budget& budget : evidence_.logs[hop + 1].trouble.budgets(from, to))
    packets += budget.kind == tap::Lapse::Kind::kSendFailed ? 0 : budget.packets;
  return packets;
}

std::vector<Accounts::Statement> Accounts::settle(Nanos resolved) {
  std::vector<Statement> statements;
  if (resolved <= next_due_) return statements;
  next_due_ = kForever;
  for (auto entry = accounts_.begin(); entry != accounts_.end();) {
    Account& account = entry->second;
    const bool due = account.due() < resolved;
    bool closing = due && account.due() == account.last + kTerm;
    if (due) {
      Statement statement = draw_up(entry->first, account, closing);
      const auto settled = [&](const auto& each) {
        return account.waived || static_cast<uint64_t>(std::abs(each.second.now)) <= each.second.slack;
      };
      if (closing && !std::ranges::all_of(account.by_hop, settled)) {
        closing = false;
        account.last += kTerm;
      }
      if (!statement.findings.empty()) statements.push_back(std::move(statement));
    }
    if (!closing) next_due_ = std::min(next_due_, account.due());
    entry = closing ? accounts_.erase(entry) : std::next(entry);
  }
  return statements;
}

// The copies that are missing at the hop, or else extra, and may yet be added.
uint64_t Accounts::still_open(Digest digest, uint8_t hop, bool missing) const {
  Differences& differences = evidence_.hops[hop];
  const auto& waiting = differences.extra.waiting;
  if (!missing)
    return std::distance(waiting.lower_bound({digest, 0}), waiting.upper_bound({digest, UINT64_MAX}));
  uint64_t open = 0;
  differences.missing.find(digest, differences.missing.open, differences.missing.end(),
                           [&](const Missing& each) {
                             open += each.fate == Missing::Fate::kOpen;
                             return false;
                           });
  return open;
}

Accounts::Statement Accounts::draw_up(Digest digest, Account& account, bool closing) const {
  Statement statement{account.opened, account.due(), account.connection};
  account.term_began = account.due() - kTerm;
  if (account.waived) return statement;
  std::vector<uint8_t> missing_at;
  for (auto& [hop, balance] : account.by_hop) {
    const int64_t held = closing ? balance.now : balance.held;
    const bool missing = balance.now < 0;
    const uint64_t lasting = missing == (held < 0) ? std::min(std::abs(held), std::abs(balance.now)) : 0;
    const uint64_t in_doubt = balance.slack + still_open(digest, hop, !missing);
    for (uint64_t left = lasting; left > in_doubt; --left) {
      balance.now += missing ? 1 : -1;
      const Harm injected{Kind::kInject, hop};
      if (missing) {
        missing_at.push_back(hop);
      } else if (missing_at.empty()) {
        statement.findings.push_back({.type = Ruling::Type::kFinding, .harms = {injected}});
        for (uint8_t above = 0; above < hop; ++above) {
          if (evidence_.layout.may_drop(above) ||
              evidence_.logs[above + 1].trouble.missed(account.opened - kTerm, account.last))
            statement.findings.back().harms.push_back(bypass(above, hop));
        }
      } else {
        const Harm dropped{Kind::kDrop, missing_at.back()};
        missing_at.pop_back();
        statement.findings.push_back(
            {.type = Ruling::Type::kFinding, .harms = {bypass(dropped.hop, hop), dropped, injected}});
      }
    }
    balance.held = balance.now;
  }
  for (const uint8_t hop : missing_at)
    statement.findings.push_back({.type = Ruling::Type::kFinding, .harms = {{Kind::kDrop, hop}}});
  return statement;
}

}  // namespace cw::verify
