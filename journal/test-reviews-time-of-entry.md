# A review of the tests that changed with judging by time of entry, and with narrower excuses

A model that wrote none of the fixes read these changes, and ran none of the tests.

| Test | Judgement |
|---|---|
| The three `CutOff` tests | Accepted. They need a change that takes a new core, and assert the same. |
| `Firewall.RefusesAnotherChainsStateAndAnotherFormat` | Accepted. A core must now load under other `rewrites`, and a mirror is as small a difference. |
| `Changes.H105_*` | Accepted. Both former cases still run without `nat`. |
| `AChange.Open_H308_*` | Accepted. Its former case must now pass, in `AChange.H308_*`, with no deed hidden. |
| `HeldPackets.OneIsFollowedThroughANewKeyAndANewPermissionInEitherOrder` | Accepted. One entry and two exits leave one extra packet, and the count is exact. |
| `tests/live_check` | Accepted. It is stricter. |
| `AWitnessThatIsCutOff.N2600_*`, for the tester's script | Accepted, but neither uses the permission just after the witness has heard. N2600 says `fixed`, and N2740 is left of it. |
| `Excuses.F58_*`, for `Open_F58_*` | Accepted: an honest history has the same logs. But the brief gives a tap only 3 s, so `limit` fits F58 better than `not a bug`. |
| `Excuses.U19_*`, for `Open_U19_*` | Accepted. It fixes the answer both with overtakers and without. |
| `Excuses.U4_*`, for `Open_U4_*` | Accepted. In the old case a drop and a replay cancel, as promise 3 allows. U4 says `fixed`, though twins behind a blind tagger or NAT still cancel. |
| N2000's script, deleted | Accepted. The first exits may be of unlogged twins, and the second are within their own 3 s. |
| `Excuses.U8_*`, `Streams.N1890_*` | Accepted. The same assertions must now pass. |
| The simulator's audit (N1950) | Accepted. It is stricter. |
