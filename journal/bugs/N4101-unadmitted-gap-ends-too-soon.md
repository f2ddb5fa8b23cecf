# N4101: If a witness restarts and two verifiers die in quick succession, the packets that it refused can be told as drops.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in seed 1111 of the `SlowIds` stories, with the fetch after a gap switched off. With that fetch none of 2,500 stories showed it, but the test below needs no switch.

**How it showed.** Three false drops on `tagger>firewall`, sent in the last 20 ms before the firewall's witness was back.

**Cause.** An owner that finds a tap's log lost gives a gap from its core's present until the new log began, here 8 s later. It saved that before the core had made a tick. The next owner placed the core 22 ms earlier.
It widens bounds by that error until the saved gaps end ([N1800](N1800-false-findings-in-a-sweep.md)), and asks `troubled_until()` when that is. That knew only the gaps that a tick had admitted.

**Rule.** A gap that has begun counts as taken in, for `troubled_until()` as it does for saving.

**A wrong guess** was that the fetch after a gap is needed for a right answer. It only narrowed the bounds in the stories that were tried.

**Test.** `RecoveryTest.N4101_SoDoesOneThatNoTickHasAdmitted`, which fails without the rule.
