# N2686: An operator's command refuses a sound gateway whose name is spelled in another letter case.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** install.md: `--gateway` and `--ca` reach a cluster. The settings said `GW1.test`, and the URL `gw1.test`. `tenant list` failed with "its proof that it is admitted is not from this cluster, or not its own".
It showed in 6 of 6 runs. With the same spelling it passed (2 runs). It passed on d532ee2e too (1 run), so the fix of N886 caused it.

**Cause.** Only read. `check_standing` compares the two hosts byte by byte.

**What closed it.** Host names are compared in either case.

**Test.** `tests/bugs/operator/ipv6_only_name_never_joins.py` also names the gateway in capitals. The tester's script passes.
