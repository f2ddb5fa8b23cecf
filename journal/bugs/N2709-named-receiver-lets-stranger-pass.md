# N2709: Once `--receiver` names the true next hop, a link can send whole hosts to a stranger, and they read clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** captures.md: "Any other may be a stranger, and its packets are `not_captured`. So if a router has two next hops, or one beside its own hosts, name each". A link sends one of 20 hosts to a stranger. With no name that is unknown. With only the true next hop named, `verify` exits 0.
It is left of N772. So is this: on a link that keeps the addresses of all other packets, one host of two or of five may go to a stranger and read clean (one run each).
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** Only read. `Receivers::needs_no_name` lets each host have its own receiver as soon as every next hop is named.

**Test.** `Around.N2709_*` has replaced the tester's script, which failed before the fix.

**Fix.** Hosts may have their own receivers only on a link that has no next hop for them, and keeps none of their addresses. Any other needs its name.
