# What a ledger lets into its log

Every replica applies an entry, at every start until it is trimmed, so one bad entry stopped them all
([F29](bugs/F29-repeated-claims.md), [F30](bugs/F30-one-verdict-freezes-ledgers.md), [F31](bugs/F31-unknown-reason-stops-gateway.md)).

## Strict before the log, lenient after it

The simplest design is one check, inside `apply`. I did not take it. A log from an earlier release may hold an entry that some replicas
have applied and others have not. If the new rules refused it, the laggard's list would end earlier than its peers', it would refuse
every later append of that chain, and saved verdicts would vanish whenever it led. Honest entries were at stake too: 9bb1a7a put up to
80,000 verdicts in a command.

So the leader checks (`WriteCheck`), and `apply` takes what it always took, but in time and memory that the entry's size bounds. The page
reader leaves out what passes a limit, and says that it did; the check refuses on that word, so the limits are written once. `apply`
refuses only what no verifier ever sent: over 65,536 writes, or over eight for one chain.

Each write is refused by itself. A command carries many tenants' chains, and one bad verdict must not hold up the rest.

## Weight, not bytes

A verdict takes 6 bytes in a page and 200 in memory, and a name that a page holds once is copied into every verdict after it. So a
command is limited by what its verdicts take when unpacked, with the measure by which a verifier already cut its batches.

## Reads that were suspected

Address searches and `/flows` were suspected of stalling the ledger's thread. They do not. On a RocksDB store with 2 million flows
and 500,000 later verdicts in random order of flow, just reopened, the slowest of 32 searches that matched nothing took 17 ms of CPU, and
the slowest of 20 such reads of `/flows` 1 ms. The machine was shared and busy.

On the same store, the costliest commands that I could make within the limits, with every verdict in a flow far from the others and each
an incident of its own, took 170 to 340 ms to apply.

## Fuzzing

Each target ran for ten minutes under libFuzzer, with both sanitizers, 2 GiB of memory and 10 s for an input. The first six runs, of 48fe1a4, were at idle priority on a busy machine,
and so had far less CPU time than that. The last two, of 335a7bc, had a core each.

| Target | Inputs | CPU seconds | Most memory, MiB | Failures |
|---|---|---|---|---|
| `packet` | 6,357,063 | 209 | 492 | 0 |
| `manifest` | 168,350 | 64 | 441 | 0 |
| `runs` | 315,530 | 122 | 409 | 0 |
| `pull` | 4,862,394 | 199 | 531 | 0 |
| `answer` | 3,666,176 | 195 | 508 | 0 |
| `ledger` | 74,318 | 206 | 552 | 0 |
| `ledger`, going on from that corpus | 195,177 | 572 | 550 | 0 |
| `lies` | 2,965 | 577 | 530 | 0 |

The target `lies`, in which taps change their answers to a real verifier, at first stopped on a seed: a prefetch added an offset to a null pointer. That is
undefined, though it did no harm, and the offset is now added to a number. Each of its inputs runs a simulated chain, so ten minutes search it only thinly.
