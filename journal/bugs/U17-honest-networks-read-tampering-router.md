# U17: Honest networks read as tampering: a router's own ICMP error, a DSCP change on a link, a bridge that strips dirty padding, NAT64, and changes inside tunnels.

Status: open
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Honest networks read as tampering: a router's own ICMP error, a DSCP change on a link, a bridge that strips dirty padding, NAT64, and changes inside tunnels. The requirements want no finding on routed hops.

**How to see it.** no test; traceroute over a `routed` link

Nothing was tried. Each case needs a setting that says what the link or function may do. A developer (a model) weighed letting `routed` cover DSCP, and did not build it:
every routed link could then demote a tenant's calls with no finding, which the manual says is caught.

**Test of what is open.** `Excuses.Open_U17_*`, for DSCP and padding.
