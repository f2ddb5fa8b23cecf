# N935: a follower leaves a sound gateway for one that is cut off, and gets incidents up to 30 s late

Status: open

**Found by.** A tester (a model).

**How it showed.** One chain's tagger was down, and the other gateway lacked its link to the verdict group's leader. A healthy chain's tampering was printed
after 10 to 30 s. The follower said `BEHIND` throughout, and skipped nothing.

**Cause.** A regression of N899. A follower moves whenever any chain is behind, and stayed its full wait on a gateway that was worse than the one it left.

**Fix.** Narrowed. After a move from a gateway that knew the age, the follower goes on from each that does not after 0.3 s, for one round.

It stands if the sound gateway knows no age either, as when one of the tenant's chains was never heard of. The two gateways' statuses are then alike,
so a fix needs a status that names a silent group. N899 was not undone, since it left a follower on the cut-off gateway for good.

**Test.** `tests/bugs/clients/follower_leaves_sound_gateway.py` with `--new-chain`, expected to fail. For the mended case,
`test_a_follower_does_not_stay_with_a_gateway_that_knows_less_than_the_last` in `tests/cli/commands_claims_check.py`.

**Cost.** A sound gateway that is slow to give its first age may be passed over for one round.
