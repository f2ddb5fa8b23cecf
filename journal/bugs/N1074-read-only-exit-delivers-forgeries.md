# N1074: a new exit that cannot save delivers forgeries, and the chain reads clean

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A change to a new exit waited, since that exit's disk was read-only. A link injected 50 packets there. All reached the tenant, and no verdict told of them.

**Cause.** A tap follows settings as soon as it hears them, and confirms them once they are saved. The verifier reads the new exit only after that, so the gap that [N1000](N1000-joining-exit-delivers-forgeries.md) left lasts as long as the disk fails.

**What was tried.** A developer (a model) worked through two rules, without building them. If the change took effect unsaved, the exit would lose the chain at a restart with the cluster away. If an exit followed only saved settings, a full disk would stop its new chains and keys, which take effect without it: its news does not say which settings still wait. A sound fix adds that to the protocol, or is the one that [N1010](N1010-leaving-exit-delivers-forgeries.md) needs.

**Fix.** [An inline path never changes](../fixed-paths.md).

**Test.** `tests/bugs/operator/read_only_exit_delivers_forgeries.py`.
