# Changing a chain under traffic

The steps by which an inline path changed, below, have since been deleted: see [fixed-paths.md](fixed-paths.md).

## The problem

A chain's key or functions change while packets are in flight, and packets carry no version. For a moment its taps
disagree, and a packet that one logged under the old key and the next under the new looks like a drop and an injection.

## Options

1. **Log digests under both keys while a key rotates.** No block need be lost. But it doubles the hashing for a while,
   needs a rule for when the old key ends, and does nothing for an inserted function or a restarted tap. Not built.
2. **Every change begins new logs on all the chain's taps**, as a restart does. What a lost log could explain is
   `unverifiable`. One path then serves keys, functions, tuning and restarts, and every restart test exercises it.

The second was chosen, on a guess that it would cost about 2 s of coverage a change.

## What it costs

`lab/settings_changes.py` sends Poisson traffic through a real local cluster, and changes the chain with the operator's
commands. The cost is the seconds of traffic around a change that got no clean verdict. The VM was shared (load average
30 to 75). Six rounds a run; figures are median and worst.

| Change | Trials a run | 1,000 packets/s | 100 packets/s | 1,000 packets/s, a ledger node always paused or just resumed (3 rounds) |
|---|---|---|---|---|
| None | 6 | 0.00, 0.03 | 0.00, 0.06 | 0.00, 0.01 |
| New key | 6 | 0.31, 0.63 | 0.44, 0.68 | 0.49, 1.77 |
| Function inserted | 12 | 0.55, 0.86 | 0.54, 0.83 | 0.45, 0.92 |
| Function removed | 12 | 0.43, 1.06 | 0.47, 0.75 | 0.52, 1.47 |
| Chain removed | 1 | 0.47 | 0.14 | 0.49 |

So a change costs about half a second, a quarter of the guess. None of the 1,334 verdicts of these runs and the one
below was `tampered`. Nor did the lab's checker find a wrong verdict when five keys were rotated during `bench cluster`
with tampering on.

The loss is the old log's open blocks and the new log's first, not the time that taps disagree, which is milliseconds.
Tampering in that half second reads as `unverifiable`, never as clean. Rotating daily costs 0.0005% of coverage, so the
first option would buy little.

## The cost that I had not looked for: packets

Counting arrivals showed that changes of path lost tenants' packets.

- **A removed witness dropped what was still inside its function:** 7 packets in 12 removals. It now keeps forwarding for
  10 s, which also covers a tap before it that hears of the change late. A repeat of the first run lost none. A tagger
  does not linger in this way: packets from an old tagger would be in no current log, and read as injected.
- **An inserted witness dropped the chain's packets until it heard of the chain.** That was 1 or 2 packets in 12
  insertions, and 748 when the witness was polling the paused ledger node.

The first cure had `insert-function` refuse a witness that was out of touch. That left the race, and `chain apply`.
The second weighed having the gateway prepare the witness and then apply, but a gateway that died between the two would
leave a half-made change. So the steps are in group 0's state. New settings wait beside those in effect, and only the
taps that they add are told. The controller puts them into effect once those taps' revisions show that they know. A tap
that leaves keeps its old settings, on disk too, until every other tap has confirmed; a timer alone lost packets when
the hop before was cut off for longer, or the witness restarted. Followers relay a tap's sync only while a chain
awaits it, so the leader's steady load is unchanged.

`tests/control/rollout_test.cc` follows a packet through the taps' own settings after every simulated event, with
taps cut off and restarted and the leader changing. An insertion takes under 200 ms there. On real processes
at 1,000 packets/s, 6 insertions and 6 removals lost no packet. That run's load average was 127, and its changes cost 1.4
to 3.0 s of coverage (medians), a new key included, so it says nothing of the steps' own cost. The run with paused ledger
nodes was not repeated.

## Removing a chain

Removal is the one change that keeps the version, because new logs would cost the last blocks their verdicts. The tagger
admits nothing more, and the logs stay for at least 10 s. No packet follows
the last block to carry its MAC, so it cannot be clean; that is the table's last row.

The first version retired the chain once its verifier's worst lag was small, or after 120 s regardless. That lost
verdicts silently in three ways: the verifier was down, the taps were dead, or the tagger had not heard and was still
admitting packets. Now the tagger confirms, the verifier then waits until the chain is complete 4.5 s past that news,
and only its report retires the chain. The 120 s moved to the verifier, where it counts only while the ledger answers,
and ends in an open-ended record. The price is that a name and VNI stay taken while no verifier is up.
