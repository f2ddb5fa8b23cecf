# N2704: In capture files of nothing but copies, a function that may drop can replay one and drop a later one, and all is vouched for.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** captures.md: "copies that stay over half a period late or early for 0.2 s, and two packets, are `identical_copies`". Of 600 copies 20 ms apart, the function sends one twice and drops another 6 s later. With `--entry`, `verify` exits 0. It is left of N580.
So is this: if a link drops the very first copy and replays the 401st, the first block is `intact` and the last ones are unknown (one run).
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** Only read. `Aligner::follow_its_entry` skips `Slips` behind a function that may drop. That is right for copies that seem late, but no drop makes them early. And `Slips::note` takes the first delay for the true one.

**Test.** `Blame.N2704_*` has replaced the tester's script, which failed before the fix.

**Fix.** Behind a function that may drop, copies that are early count. A drop of the very first copy is still open, under [N580](N580-swap-among-only-copies.md).
