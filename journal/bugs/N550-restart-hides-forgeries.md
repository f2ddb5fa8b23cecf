# N550: a witness's restart hides all forgeries of a busy firewall for 30 s

Status: fixed

**Found by.** A tester (a model), on the real programs. The fix of [N387](N387-blocked-packet-after-a-restart.md) caused it.

**How it showed.** A function with `may_drop` blocks 100 packets a second, and its witness is down for 0.1 s. Of 40 packets that it forges or alters 6 to 26 s later, 13 are told.

**Cause.** The verifier excused every new packet if it lacked any record of a blocked one. It keeps 1,024, so that is the usual state, and a function can bring it about.

**Fix.** That excuse is removed, and N387 is open again. It needs a function that holds a packet for over 3 s, and is the lesser bug.

**Test.** `tests/bugs/verdicts/restart_hides_forgery_for_30s.py` and `HeldPackets.NoRestartLeavesALaterInjectionInDoubt`.

**Cost.** N387.
