# N296: after a restore, a VNI that cut-off taps still forwarded went to another tenant

Status: fixed

**Found by.** A tester (a model), on the real programs. Its figures are not our own runs.

**How it showed.** A chain was added after the backup, and its edge was cut off during the restore. Another tenant got its VNI,
and all 900 of that tenant's packets reached the first one's egress.

**Cause.** Only a tap's own memory reserved a lost chain's VNI.

**Fix.** A gateway's memory does too, until it has seen the chain retire and all its taps hear so. If the chain is in the backup
under another VNI, it holds the later one as after any change. And a tap whose cache is an earlier release's asks for its chains
again, since it had no memory of them to tell.

Refusing new chains only on taps that have not been heard would not do: a stale tagger can send to a tap that is up to date.

**Test.** `Recovery.AGatewayKeepsALostChainsVniWhileItsTapsAreAway`, and the two tests after it. The tester's script passes.

**Cost.** A chain that was still closing when the ledgers were lost keeps its VNI for its tenant.
