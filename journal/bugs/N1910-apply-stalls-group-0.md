# N1910: an `apply` that touches many busy taps in the kernel costs group 0 its leader

Status: fixed
Class: LATE

**Found by.** A developer (a model), who started the full fleet's control hosts on one machine. Nobody else has checked the class.

**How it showed.** The cluster had 10,000 chains with points in the kernel, and was given 500 more that lay on about 200 servers. Group 0 went through 20 terms in 26 s, since the caller
repeated the command whenever it failed. Gateways refused the operator meanwhile. The machine was loaded, and no verdicts were being saved.

**Cause.** `Watchers`, in src/control/chain_rules.cc, parses every point of every chain at the command's taps, three times, on the Raft thread. It had 42% of the replicas' samples.
The leader's warning to its followers also left only after that work, since a real runtime writes between callbacks.

**Fix.** `WatchIndex` finds the chains at a place, and only those are parsed. The work waits one callback after the warning.
`bench crowd` now has points. With `--servers 1500 --chains 20000 --agents-only` on a loaded machine, group 0 stopped answering before the fix.

**Tests.** `WatchIndex.N1910_FindsJustTheChainsThatASearchOfAllWould` and `BusyHost.N1910_WarnsItsFollowersInAnEarlierCallbackThanItApplies`.
