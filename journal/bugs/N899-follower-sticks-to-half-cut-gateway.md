# N899: a follower stays for good with a gateway that is cut off from a group's leader

Status: fixed

**Found by.** A tester (a model).

**How it showed.** The first gateway lost only its link to the verdict group's leader. 70 s later `incidents --follow`, which named both gateways, said
`BEHIND` and had not printed a tampering that the second could give.

**Cause.** A follower moved only after silence or an error, and that gateway went on sending statuses.

**Fix.** A follower that has been behind for 5 s, or whose lines have been over 0.5 s late for that long, goes to the next gateway. It leaves at a status,
whose cursor is just past all that it has printed. It cannot tell whether the gateway or the chain is the cause, so each move doubles the wait, up to 30 s.
While a search for the last N has given no cursor the wait has no limit, so that a long search ends.

`/healthz` and `status --check` are as they were: they do not look at each link from a gateway to a verdict group.

**Test.** `test_a_follower_that_is_kept_behind_moves_on_and_skips_and_repeats_nothing` in `tests/cli/commands_claims_check.py`. The tester's script, which
cuts the real link, takes 90 s and was run by hand.

**Cost.** While a chain is behind, its followers reconnect every 30 s, with a pause of 0.2 s and more for each dead gateway. One may then spend 30 s on a
gateway that is worse than the one it left.
