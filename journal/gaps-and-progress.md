# Gaps in a tagger's log, and always moving forward

## The problem

Five simulator seeds in 20,000 left a packet with no verdict. Live, a flooded chain once got no verdict for 119 s. Both are about what a
verifier does when it cannot read everything. All live runs here were on a shared 32-core VM at load averages of 10 to 95.

## The record for a gap

A verifier learned of a gap from the next round, by its numbers or by a block that it had not seen opened. That failed in four ways.

| Fault | Change |
|---|---|
| No round followed, so no record came, and the idle chain read as current. | A log's start says how many blocks closed before it. |
| The record took the pool's next number. If the pool had lost no block, its next real one was swallowed, however much later it came. | Later verdicts number on from the record. |
| A block that opened in the gap stayed open over several rounds, and the mark moved past its start. | For 1.5 s after a gap the mark stays a whole block behind. |
| That block's packets were dealt to the pool, with their findings. | A pool whose count is wrong tells its findings as a stray. |

| Where to name the record | Outcome |
|---|---|
| Among the strays, whose numbers are the verifier's own | The simplest. But the API says that it is on the pool, and the ledger's index relies on that. |
| With a spare number above 2^52 | Breaks the pool's order for every gap. After an unreadable mark the pool numbers on from there. |
| **The pool's next number, and shift what follows** | Needs no new state, since the mark has that number. |

Two seeds had other causes. One stray was dated 50 ms early, by a tagger's clock that was known only that well, so strays' times now allow for
the error. And the audit let a block that was cut off take its neighbour's last packet.

## The 119 s

Floods, tagger crashes and verifier kills together (`faults --overlap --only flood,tagger_crash,exit_crash,witness_crash,verifier_kill`) ended in a
skip in three runs of eight. We traced one, which had no block's verdict for over 30 s.

With the tagger's log lost, each of a flood's 600,000 packets is an extra one, and the replay takes longer than an owner then lived. A chain is
given up after a trial of 10 s, but each new owner began both the replay and the trial afresh. It was skipped only once an owner had lasted 11 s.

| Option | Outcome |
|---|---|
| Give up by the mark's age | Needs no state, but throws away the backlog of any long outage, which a replay would have cleared. |
| Count such extras by the run | Not built. It would mend this case, and not the kind. It is still worth doing, since those blocks are now lost. |
| **Save the time that was wasted with the mark** | One more number, and one write a second while a chain is overworked and far behind. |

## A run that is taken on trust

A tagger's run is accepted by its count and marker. If the first link altered the second of two copies, just after a block ended, the first copy's
block was clean before the next MAC failed. The finding's range then took it in.

A block now waits for the tagger's sums if any later run began while its packets were inside. That is about nine rounds in ten at 400 packets/s, so it
costs a question a round. Asking only if the run has a packet of the same connection would save little, as calls and transfers always have one. The
sums could ride on the next pull, or in the manifest of a round's first run. Neither was tried.

## A paused feed

An idle chain is complete as far as its feeds are. When a paused feed went on, it counted for a moment as far as the link's last sweep. If that was the
only tap with a run, as after a drop on the first link, the chain kept that time. An overloaded `bench cluster` showed it once as a `stale_read`.

## Where the checker was wrong

| It said | Why it was wrong |
|---|---|
| A clean block inside a range | A range holds its flow's candidates. Not every block in it is one, so only its ends must be doubted. |
| A flow went on after its record | Only a record for a lost log ends a flow. |
| An `inject` fitted nothing | A stray with no connection, or with other readings, had taken that injection first. Such findings now wait, and are paired by a maximum matching. |
| A wrong count of policy drops | Not reproduced. The lab could be stopped between reading its clock and sending, and now reads it again. |

The first matching dropped a finding before its injection was due, and tested each finding against each block at every step, so that one run never
ended. Live runs found both within the hour.
