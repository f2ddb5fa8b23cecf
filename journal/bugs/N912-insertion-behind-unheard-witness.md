# N912: a function is inserted behind a witness that has not heard, and untouched packets read `inject`

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A NAT's witness was cut off from the cluster, or down, while a function was inserted behind it. It sent by the old path, and about 290 packets read `inject` at the exit. So did those of a function with `may_send`.

**Cause.** Only a tagger was thought able to send a packet elsewhere by other settings. A plain packet was excused through its loss at the blind witness, but a translated one, or a function's own, has no such half.

**Fix.** An extra packet on any link is `tap_blind` if it may have been sent while an inline witness had no log of the chain's settings (`Proof::misdirected_by`). Only the time before a log's first run counts, so a flood that overruns a log neither starts nor stretches it. A chain that has never changed has no such excuse, and a witness in the kernel gives none. The packet's block is not clean. The restart in touch is also mended by [N914](N914-old-disk-crosses-tenants.md).

**Test.** `tests/bugs/verdicts/insert_behind_cut_off_nat_accuses.py`, and `tests/verify/verdicts/other_settings_test.cc` for the excuse's limits.

**Cost.** On a chain that has ever changed, an injection on any link is not proved while an inline witness is down, or for up to 3 s after. The verifier cannot tell a dead witness from one that ran on an old disk. The chain carries nothing past a dead one, and the time has an incident. In 1,000 simulated seeds full of faults, 18,770 tamperings were told where 18,854 had been, and the rest read `tap_blind`.

**Since then.** [Inline paths no longer change](../fixed-paths.md), and this excuse went with its tests. A VNI that is used again still had the fault: [N1390](N1390-old-disk-after-vni-reuse-accuses.md).
