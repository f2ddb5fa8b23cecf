# N557: a router that fills in an IPv4 option is accused

Status: fixed

**Found by.** A tester (a model), as a lead. A developer (a model) repeated it on the real programs.

**How it showed.** A stock Linux router with `nat`, `normalize` and `reject` forwards datagrams with a "record route" option. Each reads `modify`. The tester's run, which had timestamp options too, read `inject`.

**Cause.** A router writes its address or time into those options. The digest covers them, and no permission lets them change.

**Fix.** A function with `normalize` that adds one record to a route or timestamp option, in the slot that its pointer names, is in doubt and not accused. So is one that counts an overflow.
Any other change to those options is still a finding, in whole packets, pieces and late ones alike. The digest is as it was, so no link may touch them.

The block is not clean, since promise T21 does not let `normalize` permit this. Without `normalize` it is a finding that names that permission, as a new IP id is. Source routes are not covered.

**Test.** `tests/bugs/kernel/recorded_route_accuses_router.py` and `RecordedOptions.*`.

**Cost.** Each such packet's block has unknown contents, and raises an incident.
