# N2741: A verifier that dies just under 36 s after a chain's first `nat` hides 1.5 s of forbidden drops inside that function.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of e71d1f7a.

**How it showed.** By promise 4 only a tap's own trouble excuses, and chains.md allows a gap only within 3 s of this change. Fourteen chains got `nat` 150 ms apart, and their verifier was killed 34.5 to 36.5 s later.
In about a third of them, some 11 drops from the last 1.5 s before the kill had no finding, and read `settings_changed`. It showed in 5 runs of 5.
All were told with no kill, with only a new key, and when a link did the dropping (1 run each). One run of random changes showed the same 36 s after the end of a chain's last `nat`.

**Cause.** A key's overlap keeps the earlier settings for 36 s, so a new owner lists their permissions again. It dated the change by the start of the logs, which it reads from the middle: 4 s before its checkpoint.
So it played the change a second time, and the renaming opened the gap that belongs to a change of names.

**Fix.** A checkpoint says which changes of permissions its core has passed, and when the first tap heard of the others. That holds for every permission.

**Cost.** 2 bytes in a checkpoint, and about 3 more for each change that is under way.

**Test.** `AFirstNat.N2741_*` failed without the fix. A first test, at 300 packets/s, did not: drops are then decided too soon. The tester's script passed on the real programs (1 run).
