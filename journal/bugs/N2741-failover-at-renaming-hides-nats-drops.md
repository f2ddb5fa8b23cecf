# N2741: A verifier that dies just under 36 s after a chain's first `nat` hides 1.5 s of forbidden drops inside that function.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of e71d1f7a.

**How it showed.** By promise 4 only a tap's own trouble excuses, and chains.md allows a gap only within 3 s of this change. Fourteen chains got `nat` 150 ms apart, and their verifier was killed 34.5 to 36.5 s later.
In about a third of them, some 11 drops from the last 1.5 s before the kill had no finding, and read `settings_changed`. It showed in 5 runs of 5.
All were told with no kill, with only a new key, and when a link did the dropping (1 run each). One run of random changes showed the same 36 s after the end of a chain's last `nat`.

**Cause.** Only read, and only in part. `Recovery::rename` opens an unbounded gap inside the function if `Grants::changes_names`, which holds while the grant before the change is still listed.
The first owner drops that grant after 5 s. An heir lists it again, and seems to rename before it has dropped it.

**Test.** `tests/finds/history/failover_at_renaming_hides_nats_drops.py`, which is expected to fail.
