# N756: a delivered retry read `drop` after a new VNI

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A datagram was inside an honest NAT when the chain got a new VNI, so the witness discarded it (K84). Its retry arrived, and read `drop` at the NAT, in 3 of 3 chains.

**Cause.** The fix of [N750](N750-new-key-lets-held-packet-leave-twice.md), which kept a witness's ties through new settings. No release had it.
The lost copy stayed in them, and the retry was taken for it, as in [N753](N753-retry-counts-as-blocked.md).

**Fix.** That fix is undone.

**Test.** `tests/bugs/verdicts/new_vni_accuses_nat_of_drop.py`.

**Cost.** N750 is open again.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
