# U2: A replay of one of three copies on the first link gets no finding, and nothing excuses that.

Status: fixed
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit.

**How it showed.** On 27175e74, `simulate --seed 906811733000168` failed with `finding_missing`, for a replay 4 s after the tagger's restart.

**Cause.** A checkpoint had left out names that a link recalled after a gap. For 3 s more, the next owner took every packet there for one whose twin might be inside. The replay then passed for that twin.

**Fix.** Only a packet that is in the [filter](../no-exit-vanishes.md) of those names is taken so. We put the new core into 27175e74, where the seed still plays this story. It passes, and fails as before if the filters get no room.

**Test.** `Excuses.H903_U7_*` and `Excuses.N1830_*`.
