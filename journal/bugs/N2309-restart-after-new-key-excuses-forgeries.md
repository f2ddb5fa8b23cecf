# N2309: If the verifier restarts soon after a new key, a firewall that blocks thousands of packets can forge with no finding for 33 s.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** chains.md gives `late_or_injected` only after a second new key, and promise 4 holds an excuse to its own time. A firewall alters one packet a second, and the verifier restarts 14 s after a new key.
Only 38, 38 and 16 of 50 were told, in 3 of 3 runs. The third, on df1b09d2, also had `settings_changed` blocks, and its further losses were not traced. With no restart all are told (1 run). It is older than f04d657a (1 run).

In two longer runs, with a restart and with a ledger's pause of 4 s, the excuse lasted from 37 to 70 s after the key, on 4 of 6 chains each. With no finding before the restart it did not show (5 runs).

**Cause.** A checkpoint lacked the new names of what its core held, so the overlap's end counted as early.

**Fix.** A checkpoint has the new names of what its core holds, up to 32,768. While a key overlaps, a filter takes each blocked packet under both names, so it outlasts the renaming. For that time a checkpoint's filters have full room for half as many packets.

**Test.** `AChange.H204_OfKeyAndAMoveExcuseNoFirewall`, and `AChangeOfKey.N2309_*`, which hid 14 of 50 forgeries without the filters' part.
