# N1745: group 0 cannot add 160,000 chains, and a lost zone moves a few needlessly

Status: open
Class: LATE

**Found by.** A developer (a model), with `bench crowd`. Another gave the class.

**How it showed.** With 25,000 servers, adding 160,000 chains was not done in 130 s in one run, and cost group 0 its leader in another. With 6,000, a lost zone took 293 and then 42 chains from live verifiers. No verdict was lost.

**Causes,** [traced and mended](../control-at-full-size.md#where-the-leaders-time-went). Passes over all verifiers took a quarter of the leader's thread, and one `status` took 0.9 s. The moves were spares shedding chains whose rates a new leader had not known.

It stays open until a run at that size shows it: `bench crowd --servers 25000 --chains 160000 --agents-only --faults tenth`. Each `apply` waits for its taps, so one batch at a time may still need over 60 s. `--applies 4` sends several.

**Measured since,** [once each](../control-at-full-size.md#at-full-size-after-those-changes). A lost zone now moves none needlessly. With 25,000 servers and `--applies 4`, the chains had not been added after 166 s, so the first half stays open.

**With fewer syncs,** 4,000 servers' chains take 20 to 25 s on 8 cores in place of 34 to 37. At that rate the full size would still take over 60 s, and it was not run. [The figures](../heirs-and-crowds.md#adding-a-crowds-chains).

**Tests.** `Placement.N1745_*` and `Silence.N1745_*` show the moves, and `Uplink.N1745_*` the syncs. None can show the time in CI.
