# N83: reordering two functions while a witness was cut off looped every packet for good

Status: fixed

**Found by.** A tester (a model), on 9bb1a7a. Its figures are not our own runs.

**How it showed.** 1,602 of 1,608 packets never arrived, and a witness went on handling over 130,000 a second with every sender
silent.

**Cause.** A change that added no tap took effect at once. One witness sent by the new order and the other by the old, and packets
carry no hop count that a tap may change.

**Fix.** A witness changes its place by leaving and then joining, and the first step waits until every tap is in touch. See
[reordering-and-vnis.md](../reordering-and-vnis.md).

**Test.** `Rollout.NoCutAtAnyMomentOfAReorderingMakesALoop` cuts each tap at nine moments.
`AWitnessRejoinsElsewhereOnlyOnceNoHopSendsToIt` does it with two commands.

**Cost.** A function that moves is out of the path for about 0.2 s, or until a tap that is cut off in just that time is back. The
tenant sees both steps as changes.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
