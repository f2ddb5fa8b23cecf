# The main job, and what it is measured by

## The job

Turn live chain traffic into saved verdicts that tenants can read. Everything else, the capture-file commands
included, runs the same logic for testing and for audits.

## The figures

**Timely coverage** comes first: the share of packets whose block has a right `clean` or `tampered` verdict that a
client has read within 2 s of the block's last packet. It was chosen over detection rate, which evidence alone makes
100%, and over clean share, which ignores delay and wrong answers. A system that says `unverifiable` to everything is
never wrong and scores 0. The target is 99% on the reference mix, with no wrong verdict.

**Covered packets a second a core** comes second: those timely packets over the user and kernel time of every
ChainWitness process. It falls with lost coverage as well as with CPU, so shedding work gains nothing. The target is
250,000, and twice the baseline's.

Both come from `chainwitness-lab bench cluster`, which checks every verdict against a record that the product cannot see.

## The baseline

Commit `ecedb3d` (tag `baseline`) is the first in which the whole system ran: `make demo`, both captures live, and
`bench cluster`. It already had the `auto` policy and the batched sockets; nothing was held back to flatter later work.

`bench cluster --seconds 20 --flows chain --rate 320000`, seeds 100 to 102, on an otherwise idle 32-core AMD EPYC VM:
512 chains on 4 servers, witnesses as processes.

| Run | Timely coverage | Covered packets/s a core | Verdict delay p99 | Wrong | Feed bytes a packet | Other bytes | Path jitter |
|---|---|---|---|---|---|---|---|
| 1, while the VM's host was busy | 73.5% | 28,812 | 1,958 ms | 0 | 12.2 | 3.4 | 1,728 us |
| 2 | 99.4% | 37,783 | 1,720 ms | 0 | 12.4 | 2.9 | 592 us |
| 3 | 99.4% | 37,567 | 1,704 ms | 0 | 12.5 | 3.0 | 592 us |

## What the first live runs taught

- The first run at this rate covered 15%. We blamed the busy machine. A quiet one gave 99.5% at 20,000 packets/s but
  43% at 80,000, and the verifier's noise reports showed why: the mix's own TCP bursts queued for milliseconds in the
  lab's functions, and the planner gave up. Both ends changed. The planner learned rough paths
  ([timing-code.md](timing-code.md)), and the lab's own share of a function's load went from 75% to 25%
  ([checker.md](checker.md)), which makes the path easier; the baseline has the second change only.
- We expected hashing and decoding to set the cost. Taps' wake-ups and UDP messages do: on 20 machines the taps took
  90% of the CPU, and the verifiers 4%.
- Coverage follows the host's scheduling noise more than anything in the product. Run 1 above is the same code as
  runs 2 and 3.
