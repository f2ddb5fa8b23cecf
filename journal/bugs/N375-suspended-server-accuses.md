# N375: after a suspend, a chain's next owner reads untouched packets as tampered

Status: fixed

**Found by.** A tester (a model), with a preloaded library that makes the monotonic clock stand still. Release 9bb1a7a has it too.

**How it showed.** A server with a tagger, an exit and their verifier was suspended for 4 s. 976 delivered packets got about 1,000 false findings.

**Cause.** A tap's runs are placed by today's offset of its clock. Only a verifier that knew the tap before could see that the offset had jumped, and
it kept that doubt with the chain. The next owner placed the runs from before the sleep 4 s late.

**Fix.** A tap notices that CLOCK_BOOTTIME has gained on CLOCK_MONOTONIC (`io::SleepWatch`), and every later answer says when it woke. The doubt is now kept
by the `TapLink`, so it also reaches chains that come to the verifier afterwards. A machine that does not know that it slept is [N379](N379-unaware-suspend-accuses.md).

[N430](N430-blink-erases-backlogs-findings.md)'s fix has since replaced that doubt.

**Test.** `tests/bugs/verdicts/suspended_server_accuses.py`, also with `--witness`, and `Sleeps.ATapTellsASleepFromASlowReadingOfItsClocks`.

**Cost.** One more optional field in a tap's answer. What had no saved verdict at the tap's first pull after the sleep may read `tap_blind`, even if it was tampered with.
A verifier that first hears such a tap starts its replay twice.
