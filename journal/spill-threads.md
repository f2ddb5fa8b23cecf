# Taking the load off a verifier's one thread

**This design won at half the size and lost at the full one, so it was taken out again.** It is bab6ab9d and 58455ac1. [Its second try](the-verifiers-targets.md) is in the tree now.

With 500,000 flows, readers were behind for 8.6 to 10.1 s after a kill, and the slowest verdict took 2.0 to 3.5 s with no fault (not our own runs). [Four heirs halved it](where-a-failover-goes.md), so the limit was one thread.

A developer (a model) had 8 cores of a shared machine, whose other cores were full. So the figures are of half the size: `bench failover --runs kill --flows 250000 --rate 500000 --seconds 12 --disturb-after 6`, with the ledgers, gateways and taps on the same 8 cores.

## What the thread did

By `perf`, it used 10.3 s of CPU in 13 s with no fault. Most was light chains' steps. Deflating their checkpoints alone took 3%, decoding about 7%, and all work on finished verdicts under 10%.
In an heir's first 0.75 s it was at 90 to 99%, decoding and faulting pages in, while the side threads used 0 to 0.7 cores.

## The design

**While its short jobs would take over a third of the thread, they go to other threads** (`SpillThreads`).

| Job | Where it runs then |
|---|---|
| Decoding and checking an answer of 2 KB or more | A spill thread. The clock's sample is taken when the bytes arrive. |
| A light chain's input and step | A spill thread, with equal time for tenants |
| Its checkpoint, counts and sizes | In the step, on whichever thread (`Step`) |
| Encoding and freeing 64 verdicts or more, and the checkpoint's patch | A spill thread |

Heavy chains kept their side threads, up to 32 and not 8.

| Other option | Why not |
|---|---|
| Use the side threads for these jobs | They yield to other threads, and a flood's step cannot be cut short. Every tenant's news would wait behind it. A trial in the simulator that shared one queue failed seven tests of floods. |
| Several whole verifiers in one process | Not built. A busy server's chains share one tagger and exit, and so one board of folded MACs. Tenants' shares of time and memory would need locks. |
| Seal pages inside the step | Not built. A page is coded against the one before, and a step's verdicts may yet be dropped. The sink's job needs no undoing. |
| Always hand over | It costs a calm verifier two wake-ups a step. A typical one uses 0.03 cores, a tenth of the threshold. |

## Figures

| | eba5e3e6 | With spill threads |
|---|---|---|
| No fault: slowest verdict, s | 1.92 | 1.81, 1.77 |
| No fault: CPU of the verifier's own thread, s | 10.3 | 4.4 |
| No fault: all its CPU, s | 16.8 | 20.8, 20.2 |
| Killed: readers behind in all, s | 4.85 | 2.84, 2.72 |
| Killed: readers current again after, s | 5.36 | 3.31, 3.19 |
| Killed: verdicts that differ | 220 ([N4661](bugs/N4661-replay-forgets-the-paths-model.md)) | 0, 1 ([N5451](bugs/N5451-drop-gains-or-modify-after-a-kill.md)) |

The old build had one run, since the cores were in demand.

The parts were built together, so none has a figure by itself. The thread's profile above gives their shares.

**The cost** is about a fifth more CPU while it spills: wake-ups, and caches that are cold on both sides.

## At full size

On 32 idle cores, three runs each in turn, with seed 1 (not our own runs):

| | 4ab57190 | 58455ac1 |
|---|---|---|
| No fault: slowest verdict, s | 1.94, 2.87, 2.01 | 2.06, 2.39, 2.79 |
| No fault: the verifier's CPU, s | 35 to 36 | 41 to 44 |
| Killed: readers behind, s | 9.4, 11.8, 9.4 | **13.1, 10.6, 13.7** |
| Killed: verdicts decided by 2.2 and 2.0 s, in one run | 319,000 | 134,000 |

The old build had all but four heavy chains current after 4.9 s, and those gained only 0.6 s a second. The new one kept 150 to 390 chains behind until 6 to 8 s.

**The cause is not proved.** We had one profile at full size, on 12 cores of the shared machine, where it was 5 s late even with no fault.

- The verifier's own thread was at only about 40%. Yet it took 150 ms to answer for its metrics, so it may have waited for a core or a lock. We have no profile of that time.
- **One ledger node's thread was at 79%,** with writes and the tenants' reads, and no other node's but the verifier's was over 33%. Saved verdicts trailed the decided by 0.9 s.
- A chain has one batch on its way at a time, of up to 15,700 verdicts. The heaviest makes about 78,000 a second, so it gains nothing once a write takes 200 ms. That would also explain the old build's slow tail.
- By reading: a heavy chain steps again if any tap's news came during its step. Once the thread is slow that is always so, and each hop of a verdict then waits for 512 more steps.
- An heir decided 515,000 verdicts by 2.0 s there, four times as many as on 32 cores. So more threads may themselves cost, in page faults or locks.

A second try (fe1065a9, beside the main line) takes no step unless a sweep asks for one, wakes once for all the jobs of a sweep, does not wait before a large write, and has 8 and 4 threads.
Laid on 96853f92, as e1c7bcb7, it was behind for 12.5, 12.4 and **5.2** s at full size, against 14.7, 15.6 and 11.5 in turn. The cloud stole time in all those runs but the one of 5.2 s, whose slowest verdict with no fault took 1.8 s. It was untested, and so left out at first.
The worst of the old build's runs, with seed 21, also had one untrue chain, 3 changed verdicts and 656 marginal ones. Its details were not kept. A chain that is only counted gives the first two, but we do not know that this one was.
Next we would give a chain several batches on their way, spread the ledgers' leaders and reads, and only then spill.

## What stood in the way at half the size

| From the kill, s | What happens | Limit |
|---|---|---|
| to 0.85 | The controller misses a heartbeat, is refused, and assigns. | 675 ms of silence, and two ticks |
| to 2.1 | The heir claims, pulls and decides all 4 s of logs. | The 8 cores: it has 3 to 5, and the played taps 1 to 2.6. Its own thread is at 30 to 60%. |
| to 2.8 | The ledgers take 700,000 verdicts, about 600,000 a second. | Their 2.5 to 2.9 cores |
| to 3.3 | The readers fetch them. | The gateways' 1.2 cores |

With no fault the thread was at a third. A quarter of that is the kernel's, mostly waking threads. One job for several chains' steps would save it.

## Not built

- **Noticing a closed connection at once** would save 0.6 s, and as much backlog, but only when a process dies and its machine lives. The controller would have to take a refusal for death with no silence to bear it out.
  A firewall's reset between it and a working verifier would then move all that one's chains. And a verifier that its supervisor restarts within the 675 ms now keeps its chains, where it would cost two replays.
- **A thread for the heaviest chain first.** One or two chains used to be the last by 0.9 s. Now all are decided 0.7 s before they are saved.

## Wrong guesses

- That half the size on 8 cores would foretell the full size on 32. We landed it on that, before the full size was timed.
- That walking other threads' verdicts was a fifth of the thread. It was on a starved machine, where nearly all chains had become heavy. `TimedSink` still walks them there, for 3% of what is left.
- That a replay builds verdicts which the mark has passed. `Judge::pass_over` builds none. It must still deal their packets, for the MACs.
