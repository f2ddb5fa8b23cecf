# N7202: While guests stop, a chain is now and then over 2 s behind for a moment, and `status` says `STUCK`.

Status: fixed
Class: LATE

**Found by.** A developer (a model), who sampled the lag every 10 ms in sixty runs of the simulated cloud, of 20 s and with a new key in each.

| Runs | Worst lag | Cause |
|---|---|---|
| 2 | 2.02 and 2.08 s | A block ended early in its round. The round then waited, by the trace up to 0.6 s, until the core had settled the switched link's losses. |
| 3 | 2.1 to 2.8 s | A quiet server's last round under the old key waits 1.4 s for its new log to carry its share (`GuestCarry::kNextFold`), even once that would come too late to count. |

Those verdicts are late indeed, so `status` is right.

**Fix.** For the first, [an old block is settled by itself](../giving-up-a-mac.md). For the second, a block stops waiting once the new log has been read past its deadline, unless its host may be replaying.

**Test.** `Lateness.N7202_AQuietGuestStaysCurrentThroughANewKey` gave up to 2.49 s before. `Jamming.K90_WithDenseTamperingLeavesVerdictsOnTime` holds the first part. The sixty runs of the cloud were not sampled again.
