# N1563: Only 3 of 16 runs of the live check were free of violations, even after it was mended and they were judged again.

Status: open
Class: TEST

**Found by.** A tester (a model): `tests/live_check --attach mixed --seed 2 --faults all clocks`, at a load of 150. It was taken for a wrong answer until it was traced.

**Cause.** The check's one thread for all links ran up to 4.3 s late, and stopped at a fixed time with 7,473 packets unread in its own sockets. It took those for packets that taps had lost.

| In that record | Traced to |
|---|---|
| 10 `false_intact` | The packets had passed the exit, and lay unread at the check's receiver. |
| 53 `false_intact` | Each packet had shared a function with an identical copy that reached the exit, and no class had more vouched for than passed or were blocked. That is the first row of [what counting cannot see](../../docs/internals/deciding.md#what-counting-cannot-see). The functions' queues of 1 to 3 s had put the copies together. |
| 4 `false_tampered` | True drops: the check's stations never passed those packets on. |
| 3 `shown_unsaved` | They were read 1.3 s before the outage began. The check dated them by when their packets left, 6 s late, for which no verdict waits. |

**Fix.** The links now run until they have been idle for 3 s.

**Test.** Fifteen runs with faults and one without, on five cores each of a shared machine. See [the journal](../live-check-on-more-cores.md). None had a false `clean`, `intact` or finding, or a lost verdict. In one a witness died, which is not traced. They found [N1700](N1700-fresh-packet-dated-with-backlog.md).

**Reopened.** This entry was "the live check's violations on a starved machine were not traced", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: Only 3 of 16 runs of the live check were free of violations, even after it was mended and they were judged again. Most that are left are K88.

**No test of its own can be expected to fail.** Which runs have violations depends on the machine's load, and CI does not run the live check. The late verdicts have K88's test.
