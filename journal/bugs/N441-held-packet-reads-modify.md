# N441: after a new key or a witness's restart, a firewall's held packets read `modify`

Status: open

**Found by.** A tester (a model), on the real programs. It is older than the fix of [N385](N385-late-packet-after-a-new-key.md), which did not reach it.

**How it showed.** A function with `may_drop` blocks a tenth of a connection's packets, and holds another tenth for 4 s (1 s is enough). Some that come out in the first 3 s of a new log read `modify`.

**Cause.** For those 3 s the witness does not say that it knows such a packet, and after a restart it cannot. The verifier pairs it with a blocked packet of the same connection,
without asking whether it may have entered before the log began.

**Fix.** None. Setting the witness's `kExcusedAtFirst` to zero was tried. It mended one of the simulated test's two cases, and cannot reach a restart. The rest of `verdicts_tests` passed.
It was not kept: it changes how every packet inside such a function at a change of settings is judged, and no tester was left to try that on the real programs.

**Test.** `HeldPackets.Open_N441_NoneIsTakenForABlockedOneThatWasAltered` and `tests/bugs/verdicts/held_packet_after_new_key_reads_modify.py`, expected to fail.

**Cost.** None.
