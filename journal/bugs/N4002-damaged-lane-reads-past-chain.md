# N4002: A damaged checkpoint could make the core read past its list of hops.

Status: fixed
Class: CRASH

**Found by.** `Firewall.SurvivesAnySavedBytes`, under the sanitizers. It passes without them.

**Cause.** Loading never checked the point of a lane's source. Nothing had used it as an index until N3420's fix did.

**Rule.** A lane's source must be a point of the chain, or the checkpoint is refused.

**Test.** That one.
