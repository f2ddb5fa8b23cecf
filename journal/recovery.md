# Restoring without reusing a number

[incarnations.md](incarnations.md) has replaced how a restore is done. The leaps, the pulse, write-offs and the signing of exports stand.

[docs/reference/backup.md](../docs/reference/backup.md) and [docs/reference/export.md](../docs/reference/export.md) say how it works. Only the chosen designs were built; the
others were weighed on paper.

## The problem

With all five ledgers put back from copies, 0.2.0 froze while `status` showed every node up. Nodes refuse news older than what they
have, so they waited for a revision that the ledgers had forgotten. Later the ledgers gave old sequence numbers to other verdicts.

## How far to leap

| Option | Verdict |
|---|---|
| A generation in every cursor | Changes every reader, and `sequence` itself would still repeat. |
| The backup's number plus a margin | Restoring one backup twice gives the same numbers twice. |
| Ask the survivors | There may be none. Kept for chain ids alone, which are dense and cannot leap. |
| **The time in microseconds** | No counter rises that fast, it needs no memory, and it stays under 2^53. It trusts the clock, but only to within the time between two restores. |

What follows in this paragraph lost data, and [an election has replaced it](restoring-by-election.md). The same stamp was the Raft term and index of a restored replica. So machines need not agree on anything: the latest stamp wins an
ordinary election and sends the others a snapshot. Our first draft took the index from the stamp and the term from the stamp and the
state. A loser could then have the higher index, and would have believed that it agreed with the winner.

A verdict group needs no command of its own. Group 0 gives every chain the stamp as its assignment, and a claim that leaps so far
makes the ledger skip numbers and record the loss. Only live chains are claimed, so a chain that was finished gets no false record.

## Noticing plain copies

| Option | Verdict |
|---|---|
| The store remembers its inode | Misses disk snapshots, and calls a move to a new disk a loss. |
| A verifier says how much it had saved | One stolen server could then declare a loss, or it would cover only chains that are busy. |
| **Gateways remember a pulse** | They are trusted already. It costs one small command in group 0 every 2 s for each gateway. |

The check is a command in the log, so a deposed leader cannot mistake its own lag for a rollback. A tap or verifier that is ahead only
makes `status` say so. The first live run of the test failed: the gateway's next pulse was up to 2 s away, and it went on listing a lost
chain until then. It now beats at once when it hears of a restore or loses touch.

## A replica that is gone

Starting the lost node with an empty disk was already a way on, but it needs the old address. A write-off is that same empty disk, played
by the others: it agrees to everything, and counts only toward "all the voters". The other answers then hold at most one damaged disk
fewer, so [the argument](consensus.md#why-the-rule-is-safe) still has its majority of sound ones.

## Signing exports

A gateway's certificate was the obvious key, but certificates are renewed within days, and a checker would have to judge roles and expiry
long after. One Ed25519 key in group 0 gives a tenant one line to keep. Its price is that it cannot be rotated yet. A single hash over the
file would refuse the same changes, but could not say which line; a short link on each line costs 26 bytes and can.
