# A crowd on one machine

## The problem

6,000 servers had run together only on 1,000 machines, once, and fell behind ([fleet.md](fleet.md)). Four real processes a server fill one machine at about
500 servers. The simulated fleet of `bench control` has no TLS, RocksDB or verdicts, which are what filled. An earlier study, not our run, played servers with
real agents and ledger clients, and found that a verdict group's leader fills at about 2,200 servers and group 0 at about 25,000. It checked no verdict.

## What `bench crowd` adds to that study

| Question | Choice | Rejected |
|---|---|---|
| Was an acknowledged verdict lost? | Each played verifier writes what was acknowledged to a file that all processes map. Every claim compares the list's end with that, and the cold start makes every chain be claimed. | Counting in the verifier: it is killed with its counts. Reading all lists back: 240,000 JSON verdicts for each second of the run. |
| Is it the right verdict? | A chain's verdicts follow from the seed and their place alone, so an heir continues the list and a reader can predict it. 2,000 chains are read. | Following all: by the study, gateways would take 2 cores, and our parser more. |
| Was a move needless? | The new verifier judges it on arrival: it is needed only away from a failed process, or home. | Comparing owners before and after, as the study did, which misses a move there and back. |
| When has it recovered? | When each followed chain has been current once, at least 2.5 s after the fault. | Allowing one chain in 1,000 to stay behind, which would hide a stuck one. |

That last rule has a floor of noise. A slow chain with no neighbour has its verdict 1.72 s after its block, so on a loaded machine one is briefly behind in most
seconds, and `current_ms` reads up to 2.6 s with no harm done.

## Runs

All are single runs on a 32-core VM whose load average from other work was 100 to 150, so they bound nothing.

| Servers, chains; cores | Verdicts/s | Within 2 s | Tenth; zone; cold start, s | Needless moves | Lost |
|---|---|---|---|---|---|
| 30, 200; 3 | 1,200 | 100% | 1.6; 3.9; 1.6 | 0 | 0 |
| 300, 2,000; 3 | 11,804 | 99.975% | 2.2; 5.1; 9.0 | 0 | 0 |
| 2,400, 16,000; 11, shared | Readers were not all current in two minutes | | | Hundreds | Not counted |

The last run added its chains in 33 s. The controller took chains from a live verifier 136 times, and from a spare 122 times. Verifiers logged that
leaders had stopped answering. We take that for a shortage of CPU or disk, but did not trace it.
A run of 3,000 servers with no verdicts got about 3 cores, and had not joined after 80 s.

With a load average of 40 to 60, 1,500 servers joined in 9.8 s, added 10,000 chains in 10.2 s, and saved 61,456 verdicts a second. There were 65 needless moves,
from the time of adding. When a tenth fell silent all their chains were claimed by spares, but **the run had not recovered 90 s later**, when we stopped it.
Both are [traced and mended](bugs/N1540-crowd-stays-behind.md).

**A planted loss.** We put every ledger's files back to a copy that was 4 s old, in a run of 1,200 verdicts a second. The bench counted 4,782 lost, and exited 1.

The runs at full size are in [control-at-full-size.md](control-at-full-size.md).

## Ports

The chains now have points in the kernel, and workers put and delete ports through the gateways. After each confirmed change a worker checks the rows that the chain's taps hold.
With 2,400 servers, 200 changes a second left 100% of verdicts within 2 s in two runs, and a change took 158 and 201 ms at p99. The points also made N1910 show at once.

6,000 servers do not fit in 12 cores of a loaded machine. That run took 78 s to add its chains, saved 227,000 verdicts a second, and was current 6.5 and 3.4 s after its first two faults. We stopped it at 290 s, before it gave its share of timely verdicts.

## With deferred saves, at full size

One run each at aed389eb, on 32 cores that ran nothing else. Their CPUs waited 88 and 142 s for the cloud.

`bench crowd --servers 6000 --chains 40000` had all of its 165,060 timed verdicts within 2 s, with a p99 of 0.69 s, beside 200 port changes a second. No verdict was lost, and no move was needless. Ledgers and gateways took 12.0 cores for 240,000 verdicts a second.
Readers were current within 2.2 s of each fault but the cold start, which took 11.3 s, against a target of 5. After a lost zone the last chain was claimed in 10.6 s. At 96853f92, before that work, the same run failed while it added its chains, though the cloud then took five times as much.

With 25,000 agents and `--applies 4`, joining took 52 s, and the 160,000 chains had not been added when we stopped it after 200 s in all. So N1745 stays open.
