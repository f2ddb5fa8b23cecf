# N2309: If the verifier restarts some seconds after one new key, a firewall's forgeries get no finding for 33 s once the key's overlap ends.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** chains.md gives `late_or_injected` only after a second new key, and promise 4 holds an excuse to its own time. A firewall alters one packet a second, and the verifier restarts 14 s after a new key.
Only 38, 38 and 16 of 50 were told, in 3 of 3 runs. The third, on df1b09d2, also had `settings_changed` blocks, and its further losses were not traced. With no restart all are told (1 run). It is older than f04d657a (1 run).

In two longer runs, with a restart and with a ledger's pause of 4 s, the excuse lasted from 37 to 70 s after the key, on 4 of 6 chains each. With no finding before the restart it did not show (5 runs).

**Cause.** Only read. `Renamer::resume` sets `last_of_key_` to about the checkpoint's time. If that is over some 6 s after the key, `Recovery::rename` takes the overlap's usual end for an early one, and makes the function forget.

**Test.** `tests/finds/core/restart_after_new_key_excuses_forgeries.py`, which is expected to fail.
