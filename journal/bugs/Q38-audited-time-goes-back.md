# Q38: The time up to which a tap's points are audited goes back, so a log may be called complete before its lapse is known.

Status: fixed
Class: WRONG

**Found by.** A model that [tested the keeper](../trying-parking-and-the-keeper.md), in 3 of 251 seeds. Once the test looked for it, the time went back 12 times in 64 seeds, by up to 420 ms. Most seeds also had a lapse that began before a time that had been given out.

**Causes.**

- The audit's thread went on with a hook that had been ended or begun anew, and reported that one's old time.
- A lapse begins 10 ms before the last look at Linux's news, since news comes just after its change. The log was called complete up to the look itself.
- Lapses began within a time that counts had already vouched for. That was harmless.

**Rule.** `Watcher::audited_through()` stays 10 ms behind the last look, never falls, and no lapse of an interface begins before it. `drain` asserts that it does not fall.

**Cost.** A log is complete up to 10 ms later, if the audit is fresher than that.

**Test.** `ChurningKeeperTest` checks both after every drain, and now has 8 seeds. 64 passed once.
