# Holding less

**The problem.** A typical server held 3 to 4% of its packets, against an aim of 1.5%, and a lone chain's round trip grew by 3 to 4 ms at p99. [A MAC was sent twice over](a-typical-server.md#the-holds).
A developer (a model) made these runs, but for those of the study, which are marked.

## Lanes, which lost

Commit d3536ef5 has the patch, against ee3e5331. A spell holds only the connection that drew it. These are the study's runs, not ours.

| | Whole chain, lean plans | Lanes |
|---|---|---|
| One chain of 20,000 packets/s, % held | 1.4; 2.0; 1.3 | 0.13; 0.15; 0.13 |
| Its added delay at p99, µs | 512; 944; 492 | 80; 93; 87 |
| The typical server, % held | 1.8; 2.1 | 0.46; 0.55; 0.58 |
| `--restamp 200ms`, packets clean | 0 | **90%** |

A held packet's place among those that overtook it tells its hold, so undoing the times removes nothing. That breaks promise 3, and each chain keeps its order.

## What was built

| Step | Why |
|---|---|
| A carrier on the long beat sends 1.05 times the mean cost and 2.5 deviations, in 0.4 s | A report has time to ask for more, and guests have a second fold. The budget fell from about 82 bits to 57, for a cost of 41. |
| A MAC that goes on until it is confirmed is paced by its mean cost | It needs no margin. |
| Holds last six times the jitter, from 0.32 ms, on chains of 250 packets/s | They were at least 1 ms, and 2.8 ms under 400 packets/s. |
| A surge is a blocked flood only once a report says so | Each client that started was held for 2.8 ms, half of the time. |
| A bulk chain's gate is closed for 10 to 30% of the time at most | The study's 4 to 12% covered only 81 to 95%. |

The last two, and noticing a stream by its count, are from the study's trial. Its lean budgets were for lone chains too, which read 41 to 100% clean. Their rounds last 0.5 s, so we think a report comes too late, and they keep their margin.
The trial's false finding was [P34](bugs/P34-late-verdict-hides-standstill.md), which was already mended. We reproduced it on ee3e5331, and its tests pass with these plans.

The steps were measured together, for want of time, but for one: sending a confirmation at once took a simulated server from 35 held packets a second to 31, and a lone chain of 2,000 packets/s from 3.8% to 2.9%. That trial was not kept, since the verifier's new polls were to do it.

## Figures

Real runs are of `bench cluster --attach kernel`, in turns, at real-time priority on five cores of a loaded machine. All had 99.9% timely coverage or more, and no wrong verdict. The newer build also has that hour's changes to the kernel programs.

| | Before | After | Aim |
|---|---|---|---|
| A simulated server at 0.2 ms of jitter; at 0.6: held a second | 54; 110 | 35; 77 | 63 |
| Four typical servers, % held, three seeds | 3.0; 2.7; 2.6 | **1.9; 2.3; 1.8** | 1.5 |
| Their added delay at p99, ms | 1.4; 1.2; 1.1 | 1.0; 1.0; 0.9 | |
| 80,000 packets/s with `--apart 0.125`, % held, one run | 0.13 | 0.04 | 0.1 |
| Its added delay at p99, µs | 164 | 156 | 150 |
| The same all in trains, % held | 15.6 | 8.3 | |

`speed.sh` had too few cores to settle the clients' aims. In single runs of builds on the way, lone DNS had 1.2 and 2.1% held against 9.6%, and its p99 grew by 0.9 and 4.0 ms against 4.1. A trace showed holds of 0.32 ms from its third MAC.
One TCP stream had 2% held against 6%, and kept 28% of its rate against 18%. In one run under heavy load the three clients were 91, 53 and 74% clean, against 100, 67 and 41%.

## What stands in the way

- **The floor** is about 7 marks a MAC, and each holds the 3 packets of its burst: 29 a second, or 0.7% of a typical server. A carrier now uses about 11.
- **A server whose only busy chain is fast** holds 6 packets with each mark, twice a second, with the old margin. One of the four traced servers was such.
- **A second fold for a chain's own share** would make lean budgets safe for lone chains. A MAC that needed it would be 0.7 s later, which blocks that ended early cannot afford. It was not built.
