# N2341: `chain apply --wait` exits 0 for a chain in the kernel that its taps cannot watch.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs.

**How it showed.** `--wait` is to exit 1 "unless a new chain's taps are ready for its packets". With interfaces that do not exist, it exited 0, and so did its repeat 3 s later. So did a move of
a running chain to such interfaces. The tagger's `/healthz` said 503, "a chain is not watched". It showed in 2 of 2 runs on aeb6e0c4, and 1 of 1 before the fix of H624. The control passed once.

**Cause.** Only read. A tap lists in `stranded` only inline chains. It reports `unwatched` as one flag, which `unheard` does not read.

**Test.** `tests/finds/operators/unwatched_chain_counts_as_ready.py`, which is expected to fail.
