# U33: A block reads identical_copies though no copy was harmed.

Status: fixed
Class: CAUTIOUS

**Found by.** A model that listed what the documents and tests of 27175e74 admit.

**How it showed.** On 27175e74, `simulate --seed 3085663403000036` failed with `unknown_without_cause`, 4.6 s after a witness was blind.

**Cause.** A checkpoint had left out names that a link recalled after a gap. For 3 s more, the next owner took every packet there for one whose twin might be inside.

**Fix.** Only a packet that is in the [filter](../no-exit-vanishes.md) of those names is taken so. We put the new core into 27175e74, where the seed still plays this story. It passes, and fails as before if the filters get no room.

**Test.** `Excuses.H903_U7_*`.
