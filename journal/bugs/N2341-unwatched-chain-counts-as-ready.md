# N2341: `chain apply --wait` exits 0 though some instances of a stage, or a staged chain's taps, cannot watch the chain.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs.

**How it showed.** `--wait` is to exit 1 "unless a new chain's taps are ready for its packets". With interfaces that do not exist, it exited 0, and so did its repeat 3 s later. So did a move of
a running chain to such interfaces. The tagger's `/healthz` said 503, "a chain is not watched". It showed in 2 of 2 runs on aeb6e0c4, and 1 of 1 before the fix of H624. The control passed once.

**Cause.** A tap listed in `stranded` only inline chains. It reported `unwatched` as one flag, which `unheard` does not read.

**Tried, and undone.** The tap also listed each chain of which it lacked a point (6309f35d). The script passed. But then every change to such a chain exited 1, with or without `--wait`, though the manual
lets a chain be applied before its interfaces exist. That broke both pilots. A fix must count missing points only for `--wait`.

**The earlier test.** `tests/bugs/operator/unwatched_chain_counts_as_ready.py`, which is expected to fail.

**What closed it.** A tap reports the chains of which it lacks a point in a list of their own, and only a command with `--wait` goes by that.
That alone broke both pilots again, since they do use `--wait`: one lists an instance whose guest is yet to come, and one tries a staged chain with a mistyped interface. Both are what the manual teaches.
So one tap of each stage is enough, and a staged chain is left to `chain check`.

**Test.** The same script, now marked as fixed. We saw it fail without the fix.

**Reopened** by a second model, from reading. The promise was narrowed to fit the fix. The command's help still says that it exits 1 "unless a new chain's taps are ready for its packets", and a mistyped interface at one of two instances gives exit 0. It could fail unless the operator says which instances are yet to come. No test shows what is left.
It was found as: "`chain apply --wait` exits 0 for a chain in the kernel that its taps cannot watch."

**Test of what is left.** `tests/bugs/operator/mistyped_instance_counts_as_ready.py`, which is expected to fail.

**What closed it.** `--wait` needs every point of every instance, staged or not. `chain apply --wait --allow-absent` has the former rule, for guests that are yet to come, and the pilots use it.

**Test.** The same script, which was expected to fail. It now also tries the flag.
