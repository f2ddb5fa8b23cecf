# N7202: While guests stop, a chain is now and then over 2 s behind for a moment, and `status` says `STUCK`.

Status: open
Class: LATE

**Found by.** A developer (a model), who sampled the lag every 10 ms in sixty runs of the simulated cloud, of 20 s and with a new key in each.

| Runs | Worst lag | Cause |
|---|---|---|
| 2 | 2.02 and 2.08 s | A block ended early in its round. The round then waited, by the trace up to 0.6 s, until the core had settled the switched link's losses. |
| 3 | 2.1 to 2.8 s | A quiet server's last round under the old key waits 1.4 s for its new log to carry its share (`GuestCarry::kNextFold`), even once that would come too late to count. |

Those verdicts are late indeed, so `status` is right.

**Plan.** For the second, wait for each block only until its own 1.65 s have been read, unless the host is replaying. For the first, give a round's earlier blocks their verdicts before its later ones are settled.

**Test.** None fails for it.
