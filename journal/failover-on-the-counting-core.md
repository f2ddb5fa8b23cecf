# Half a million flows on the counting core

The aim was that a killed verifier with 500,000 flows leaves readers behind for under 2 s. **It is missed, and one verifier no longer keeps up with that load at all.**

`bench failover --runs kill --seconds 20 --disturb-after 10`, with the ledgers on tmpfs, on 11 cores of a shared machine at a load of 30 to 45. Each is one run.

| | 207f277 | With N1800's fixes |
|---|---|---|
| Undisturbed: slowest verdict; median | 1.7 s; 0.9 s | 15.5 s; 3.7 s |
| Undisturbed: the verifier's CPU | 24 s | 52 s |
| Killed: readers behind | 4.6 s | They never were current. A fifth of the blocks had no known verdict, and 26 verdicts changed, which we did not trace. |

Two more undisturbed runs of the new core were 16 and 19 s behind.

## What we know

- The disk is not the cause: tmpfs changed the slowest verdict only from 19 to 15 s.
- No thread is full. The verifier's own was at 50 to 75%, and its eight side threads at 10 to 25% each. So chains wait for something.
- The profile is flat. The kernel has 22%, much of it page faults, and jemalloc 8%. Asking jemalloc to keep its pages and use huge ones did not help.

## What to try

We tested none of these.

- A link gives a tenant only three runs in full a pull once answers are slow, and here a tenant has 64 chains. The recovery fetches more runs than the old verifier did, and waits for a
  run that it has asked for even when a guess would fit. Count the questions first.
- The old verifier prefetched a chain's blocks before its step. `Assembler::open` and `Judge::tell_block` are now near the top.

On a typical server (`bench cluster --rate 12600 --chains 20 --servers 3`), `src/decide` is only about a sixth of a verifier's time. The kernel has 29%, TLS 11% and the allocator 7%.
So cheaper sightings cannot bring that server to its target; fewer pulls can.
