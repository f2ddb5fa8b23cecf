# V603: One large `apply`, even a dry run, topples leaders, puts other tenants behind, and mostly gets a 503

Status: open
Class: LATE

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 2 of 2 runs, and its control passed 2 of 2.

**Promise.** B12 for the other tenants. A body may have 16 MiB, and no limit on its chains is stated. N1910, which is marked fixed, was the same for 500 chains.

**Seen.** Three dry runs of 30,000 chains (12 MB) caused 1 and 34 elections, and another tenant was behind for up to 5.3 s at a time. An earlier run, not of this script, had four 503s of four; its first real call had added the chains. In calls of 500 there was no election.

**Cause** (read). `check_specs` has no limit, and `apply_specs` takes seconds on the thread that also runs the verdict groups. `warn_busy` buys 1 s at most. `execute` remembers no dry run, so each retry at a new leader is logged and run again by all replicas.

**Fix.** Refuse over about 1,000 chains, or so many points, with a 400 at the gateway, and state that limit. Answer a dry run on the leader alone. `remove` has no limit either (read).

**Test.** None in this repository fails for it yet.
