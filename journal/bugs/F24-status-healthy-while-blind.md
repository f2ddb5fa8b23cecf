# F24: `status --check` says healthy while a chain is not watched

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** The exit's `/healthz` failed for a missing interface, and `status --check` exited 0.

**Cause.** Taps told the cluster nothing but their version.

**Fix.** A tap's heartbeat says whether it has a point that it cannot watch. `status` is then degraded, and shows the tap as NOT WATCHING.

**Test.** `tests/bugs/operator/status_healthy_while_blind.py`.

**Cost.** It shows at the next heartbeat, up to 4 s later.
