# P14: An untouched tunnel with a group policy id was accused at points with `vni`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), with Linux's `gbp` tunnels.

**Cause.** Since the header was replaced ([P13](P13-stripped-group-policy-reads-clean.md)), the tap at a link's end called any unusual bit in it the link's doing.

**Rule.** Those bits are in the envelope, and only a change of them is a finding.

**Test.** `FramesTest.P13_P14_*`.
