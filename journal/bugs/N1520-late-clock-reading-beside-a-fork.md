# N1520: In 1 of 15 runs with the fix, a tagger read no_evidence and tap_blind for seconds, with no known cause.

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), on the real programs at a load of 100. Honest traffic before two exits read as `drop` and `inject` in 2 of 2 runs. Another traced it.

**Cause.** The kernel program read the clock after it had its place in the ring. A CPU that was held up between the two got a late time, and the reader raised the next records' times to match,
though their frames had long gone on. So a packet seemed to enter a link after it had left it.

Busy loops in the guest did not repeat it, since a program cannot be preempted there: it takes an interrupt, or a host that stops the virtual CPU. So we made one frame in 3,000 spin for 10 ms at that place.
Three pilot runs of three then had false findings, and both runs of the first finder's scenario had them before the two exits and nowhere else.

**The rule.** A packet's time is a moment at which it was at its point. So the clock is read before the packet takes its place in a queue, and a time is raised only to one that was read before it had that place.

| Where a time is raised | To | Why that is such a moment |
|---|---|---|
| The ring's reader, a log, a tagger's run | An earlier record's | That was read before the earlier place was taken. **This was the bug.** |
| The reader, and `Tap::loggable` | What is called complete | That was read before the ring was closed, and the record came after. |
| A socket's reader | An earlier datagram's, or a poll's | Linux stamps a datagram before it queues it, and an inline tap sends it on later still. |
| An inline tagger | The present, less the longest wait | It still has the packet. |

A count of lost frames had the opposite fault: it was read after the time at which its lapse ended. A record with news of losses now has a second time.

With the same spin on both sides of taking the place, none of 15 runs had a false finding. In one, a tagger was `no_evidence` and then `tap_blind` for some seconds, as after a restart; its log was not kept. The patch in `Recovery::sight` is gone.

**Tests.** `WatcherTest.N1520_AFrameIsDatedWhileItIsBeingSent` races two CPUs in the real kernel. It failed in 10 runs of 10 before, and no schedule can fail it now. `ReaderTest.N1520_*` play the two other cases.

**Reopened.** This entry was "on a starved machine, a record's late time may accuse honest traffic", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: In 1 of 15 runs with the fix, a tagger read `no_evidence` and `tap_blind` for seconds, with no known cause.

**No test can show what is left.** It was seen once, on a patched program, and its log was not kept. A skipped backlog also leaves `tap_blind` at the tagger on a starved machine ([N2964](N2964-starved-chain-skips-a-pause-as-blind.md)), but our runs of that had no `no_evidence`. So it is not traced.

**Its class,** by a study (a model). What is left is a passing unknown, on a patched program. That is from reading.
