# N8100: Beside a flood of its own connection, and with stalled CPUs, a sender that moves was once reordered.

Status: open
Class: HARM

**Found by.** A developer (a model), with `tests/bugs/plane/random_shapes.py --seed 6 --events --stalls`, three runs at a time on five cores of a machine at a load of 100.

**How it showed.** In one run of 18, three frames of 78,000 were overtaken, and none lost. The point was a veth's `tx` with a tunnel. One sender changed its CPU every three datagrams, and three more sent bursts of the same connection.
The tagger was stopped and started during the run, so its counters tell nothing. Its log had no warning. With 18 other seeds, none of 108 chains was harmed, nor were 192 more with stalls and no events.

**Cause.** Not traced, and no control was run. Three frames are what that sender sends on one CPU. These would fit:

1. Releases and fences use up a CPU's budget, so that Linux leaves frames that were never held to `ksoftirqd`, and their sender moves on. Any other load can do that too, and no hook sees it.
2. A frame that is about to be parked as its tagger stops is passed by later ones. A stop waits only 0.1 ms for such a frame.
3. An agent's filter takes the fences while a CPU stands still, so that frames count as through after 32 ms.

**Next.** Repeat it without `--events`, and with `--control`, some fifty times each.

**Test.** That command, which is skipped when the bug stays away.
