# N343: a restore accused honest packets if the chain was removed, and added again with another path, since the backup

Status: fixed

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** 254 packets inside a slow function read `inject`. `9bb1a7a` has it too.

**Cause.** The taps remember another chain's id, so N294's rollout did not apply, and the path switched at once.

**Fix.** The rollout starts from whichever chain of that tenant the taps ran under that VNI. Versions order the paths of one chain. The last restore,
and then the revision, order two chains.

That alone would let a tap that comes late bring back the path of a chain that is over, as in N341. So a tap remembers a removal too, which outdates that chain's paths.

**Test.** `Paths.ARolloutStartsFromTheChainThatTookOverTheVni`, `Paths.ATapThatComesLateBringsBackNoChainThatIsOver` and `tests/bugs/operator/restore_of_readded_chain_accuses.py`.

**Cost.** A tap's cache keeps the last settings of a removed inline chain.

**Since then.** The rollout [is gone](../fixed-paths.md), with its library tests. The script still guards this, under the [new restore](../incarnations.md).
