# N557: a router that fills in an IPv4 option is accused

Status: open

**Found by.** A tester (a model), as a lead. A developer (a model) repeated it on the real programs.

**How it showed.** A stock Linux router with `nat`, `normalize` and `reject` forwards datagrams with a "record route" option. Each reads `modify`. The tester's run, which had timestamp options too, read `inject`.

**Cause.** A router writes its address or time into those options. The digest covers them, and no permission lets them change.

**Fix.** None. Leaving them out of the digest would let any link rewrite up to 37 bytes unseen. Allowing them under `normalize` needs a rule for which slot a function may fill,
in whole packets, fragments and quotes alike. That was not built, for lack of time to test it.

**Test.** `tests/bugs/kernel/recorded_route_accuses_router.py`.

**Cost.** None yet.
