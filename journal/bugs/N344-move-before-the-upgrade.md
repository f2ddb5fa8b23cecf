# N344: a machine that a tap left under 0.3.0 could take it back after the upgrade, which accused honest packets and locked the right machine out

Status: fixed

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** About 360 false `inject`, and the right tagger was refused until it got a new bundle. `9bb1a7a` has the takeover (F10), but not the lock-out.

**Cause.** An upgraded node's record has no enrolment and no past machines, so any certificate counted as newer. Our first guess was to have such a node
register again. That would not do: a move under 0.3.0 raised no enrolment, so the two machines have the same one.

**Fix.** A certificate now says whether it may take its nodes from other machines. `init` gives that right, and so does a move. A renewal, or `up` in a copy of the
set-up folder, only keeps it. One without it moves a node only for a running process whose record a restore has taken back.

| Also weighed | Why not |
|---|---|
| Let the later `issued` win | It trusts two clocks (N182). |
| Refuse a machine whose cache shows that it has served | It takes the node's own word, and misses a machine whose cache is gone. |

**Test.** `EarlierCertificates.AMachineThatATapLeftCannotTakeItBack` and `SetupTest.OnlyInitOrAMoveLetsAnEarlierReleasesCertificateMoveANode`.
`tests/bugs/operator/old_machine_takes_tap_after_upgrade.py` passes too. It needs a build of 0.3.0, so CI does not run it.

**Cost.** A new field in certificates, so earlier releases cannot read a new bundle. It also caused N410.
