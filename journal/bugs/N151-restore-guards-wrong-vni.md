# N151: after a restore, another tenant could take the VNI of a lost chain whose VNI had changed, and get its packets

Status: fixed

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** A chain was added with VNI 101 and corrected to 102 after the backup. The restored cluster kept 101 from
others, while the taps forwarded 102.

**Cause.** The fix of N82 and K84 caused it. A tap remembers each VNI that it was given, and group 0 took the first that named the
lost chain.

**Fix.** Group 0 keeps the one with the chain's highest version.

**Test.** `Recovery.ALostChainsLastVniIsTheOneThatIsKeptFromOthers`.

**Cost.** None.
