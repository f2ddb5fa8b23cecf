# N935: a follower leaves a sound gateway for one that is cut off, and gets incidents up to 30 s late

Status: fixed

**Found by.** A tester (a model).

**How it showed.** One chain's tagger was down, and the other gateway lacked its link to the verdict group's leader. A healthy chain's tampering was printed
after 10 to 30 s. The follower said `BEHIND` throughout, and skipped nothing.

**Cause.** A regression of N899. A follower moves whenever any chain is behind, and stayed its full wait on a gateway that was worse than the one it left.

**Fix.** After a move from a gateway that was in touch with every group, the follower goes on from each that is not after 0.3 s, for one round.

The first attempt took a known age as the only sign of that. It failed when one of the tenant's chains had never been heard of, since no gateway then
has an age. So a status of incidents with no age now says `all_groups_answer` if no group was silent.

**Test.** `tests/bugs/clients/follower_leaves_sound_gateway.py` with `--new-chain`, and
`test_a_follower_does_not_stay_with_a_gateway_that_knows_less_than_the_last` in `tests/cli/commands_claims_check.py`.

**Cost.** One more member in a status. Each try of a cut-off gateway still delays incidents by about a second. A sound gateway that is slow over
its first read may be passed over for one round.
