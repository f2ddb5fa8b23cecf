# F33: `server expel` missed a server whose tap had moved, which kept the live key

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** The old server's disk held the chain's present key after its expulsion. With no node left it could not be
expelled at all, and got the next key by starting the tap again.

**Cause.** Former holders of a key were kept by node name, and an expulsion went by the nodes that were on the server then.

**Fix.** A node that moves to another machine gets new keys at once, for all that it holds or held. Its logs begin again then
anyway. The node's record lists the machines that it left, so those can be expelled, and cannot take it back (F10). Keeping former
holders by server would have needed the same list on every chain.

**Test.** `Moves.TheMachineThatATapLeavesKeepsNoLiveKeyAndCanBeExpelled`. The tester's script passes in both forms.

**Cost.** Moving a verifier now rotates its chains' keys. Moves under an earlier release left no record, so the upgrade steps say
to rotate those keys. Commands now carry an edition, so that stored logs apply as they did.
