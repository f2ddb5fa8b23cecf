# U17: Honest networks read as tampering: a router's own ICMP error, NAT64, and changes inside tunnels.

Status: fixed
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Honest networks read as tampering: a router's own ICMP error, a DSCP change on a link, a bridge that strips dirty padding, NAT64, and changes inside tunnels. The requirements want no finding on routed hops.

**How to see it.** no test; traceroute over a `routed` link

Each case needs a setting that says what the link or function may do. A developer (a model) weighed letting `routed` cover DSCP, and did not build it:
every routed link could then demote a tenant's calls with no finding, which the manual says is caught.

**Mended in part.** A DSCP change on a link, and a bridge that strips dirty padding, were two more cases. A chain may now say `new_dscp` or `new_padding`, and its taps then leave that part out of each envelope. Without them both are still `modify`, so no tenant loses a check unasked, and tenants see both settings.
A setting for each link would be narrower, but needs the routed link's machinery again. Taps cannot allow only the removal of padding, since each hashes what it sees by itself.

**Cost.** With the setting, any link of that chain may do the same harm unseen.

**Test.** `Excuses.U17_*`. Two of them replace the tests that were expected to fail, and check that the same deed is `modify` without its setting. They run real taps and a verifier in simulated time. We did not try the settings on a live cluster.

**What is left.** Nothing was tried for it. A router's error is a packet that an untrusted link made, so it needs a check of its quote at the next tap. Until then the router can be made a function with `reject`. NAT64 and changes inside tunnels each need new rules for tying.

**Review of the tests,** by a second model. The two replaced tests asked that a link change DSCP or padding unasked, which the manual says is caught. The new ones check both sides.
We also gave and withdrew both settings on a live chain, across a new key, once with taps cut off at each change. In both runs the 20 allowed changes had no finding, and the 12 others were `modify`.

**The rest,** by a study and a developer (models). A log has no ICMP type or quote, so a router's error and a forged one leave the same evidence. An extra ICMP packet on a `routed` link is therefore an `unchecked_change` stray, with a `coverage_lost` incident, and accuses nobody.
Forged ICMP there gets no more than that. On a plain link it is still `inject`, and so is any other protocol. The packet whose TTL ran out is a real loss, and stays a `drop`.

NAT64 and changes inside tunnels have no permission. A function is trusted only to do what its settings allow, so those findings are right. They are missing features, and the manual lists them.

**Test.** `Excuses.U17_ARouterOnALink*` was the expected failure.
