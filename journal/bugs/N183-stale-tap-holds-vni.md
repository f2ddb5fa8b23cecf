# N183: After a restore, a tap's old memory could take a VNI from a later chain, whose taps then stopped forwarding

Status: fixed

**Found by.** A tester (a model), by reading. I showed it in the simulated fleet, and not on the real programs.

**How it showed.** After a backup a chain was added and removed, and its VNI went to another tenant's chain. After the restore, a tap that still remembered the first was heard
first. The VNI was kept for the first tenant, the second chain's taps let go of it, and it could not be added again.

**Cause.** The first claim to a lost VNI won. A tap also went on claiming one for a chain that it no longer had, unless it had seen the removal itself.

**Fix.** The latest claim wins, by the sealed revision at which it was given. A tap says which chains it has let go of, and those claim nothing.

A tap with an old disk can still keep a VNI that no later inline tap claims. No packet is lost then, and the refusal of a new chain says what to do.

**Test.** `Recovery.ALostVniGoesToItsLatestTenantWhoeverIsHeardFirst` and `Recovery.ATapKeepsNoVniForALostChainThatItHasLetGo`.

**Cost.** None.
