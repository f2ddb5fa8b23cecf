# N42: Under faults, an untouched and dense stream of identical packets can still get a finding

Status: fixed

**Found by.** A developer (a model), in the batch of 100,000 simulated seeds in [two-gates.md](../two-gates.md).

**How it showed.** Twelve seeds at commit `2e2c660`, such as 2006540, 2012138, 2074304 and 2079260. The first is an `inject` at a function,
of which the verdict says that `normalize` would explain it.

**Cause.** Four seeds were traced, and had three causes.

1. A group of copies stayed open for its last missing copy only. An earlier one that died with a tap was awaited longer, and took the arrival
   of a copy that was by then in no group, and so had no excuse (2012138, 2079260).
2. A hop left one copy over, and the one that it was then short of fell in a later overrun of the log. Only earlier blindness excused an
   extra copy (2074304).
3. The witness refused the ties of two packets that it had seen leave before they entered (2006540). That is not the verifier's.

A tester found a fourth, [N201](N201-retry-across-restart.md).

**Earlier attempts.** In part. A group stays open for the copy that is awaited longest, and blindness anywhere in an extra copy's window excuses it. With
those two applied to `2e2c660`, the three seeds pass. What is left is mostly in streams of 200 copies a second or more, where the hops' choices
go wrong for seconds after a fault ([loose-streams.md](../loose-streams.md)). Two later simulator seeds, each a false `drop`, were not traced. Nor
was seed 6006163 at `b89934c` (another developer's run), where a blocked retry was told as a `reroute`. Of 8,000 seeds from 4000001 at `2419331`,
which had been used for tuning, none had a false clean or a finding on untouched traffic, and five failed otherwise.

A fifth cause was [N470](N470-sums-add-up-out-of-step.md): a hop handed a wrong order to the one above.

In 6,000 fresh keepalive stories, about a dozen false injections come from a link that holds copies across a new key. A developer (a model) tried handing the excuse on: a held copy
that takes an unlogged one's arrival leaves its own excused, for as long as it is awaited. That mended one story, and was not kept. Letting no copy from just after blindness stand for a later one
mended 12, but accused honest links that reorder ([K31](K31-deed-in-a-stream-untold.md)).

Five of the six such seeds in 42,000 from 10,000,001 at `506842e` were the witness's: [N710](N710-early-copy-taken-for-a-return.md) and [N711](N711-taken-for-a-copy-from-the-future.md). The sixth, 10026504, and
10045794 are each a false `drop` on the last link, in a dense stream, with small logs.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). No stream is kept in step, so none can slip.

**Test.** `Keepalives.N42_*`.
