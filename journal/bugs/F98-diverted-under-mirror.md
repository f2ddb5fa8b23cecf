# F98: a packet diverted into a stranger's tunnel is clean if the exit is mirrored

Status: fixed

**Found by.** A review of release 9bb1a7a by a model, before this round; its figures are not our runs.

**How it showed.** With the exit captured through VXLAN, one packet that a link wrapped in a second tunnel was clean.

**Cause.** A changed wrapping passed if neither capture had the other's wrapping and no single address had moved. One
packet met that.

**Fix.** `OwnWraps` counts, for each frame, the outer wraps that the other capture has nowhere. They are a way of
capturing only if nearly every frame has as many, and what is inside them must be wrapped as before. Among several
tunnels, one with few frames, or with only some of one host's, is doubted. See
[capture-habits.md](../capture-habits.md).

**Test.** `Accounting.APacketDivertedUnderAMirrorIsFound`, `Accounting.SomePacketsOfAHostInAnotherTunnelAreNoHabit`, and
the deed `diverted` of `MixedArtefacts`.

**Cost.** An honest overlay's tunnels of under 16 frames are `not_captured` when only the later capture has them.
