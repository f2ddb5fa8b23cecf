# N2: a VXLAN function on an inline witness's own host is locked out and accused, if one of its first eight flows meets its own port

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** After 2,000 to 29,000 connections in the tester's runs, no packet passed, and all read `drop`.

**Cause.** A function that had once answered from its own port was held to it. A VXLAN device hashes each flow to a source port, and so meets its own by chance.

**Fix.** The port no longer matters for a function on another host: its link is trusted, and the interface shows that a packet came by it. On the witness's own
host, where all share an interface, the rule stays, but not for a function that has already changed its source port eight times.

**Test.** `FunctionLink.AFunctionThatSendsFromManyPortsMayUseItsOwnToo` and `AForgedSourceOnAnotherInterfaceIsRefusedAndANewLinkIsFollowed` failed before. The
tester's script passed 600,000 of 600,000, 12 of them from the function's own port.

**Review.** A reviewer (a model) opened this again: a device on the witness's own host was still locked out if one of its first eight flows met its own port.
The reviewer then mended that.

**Second fix.** Before it refuses another port, the witness asks the kernel about the socket on the function's port (`sock_diag`), at most every 10 ms. Linux does
not say whose a socket is, and a tunnel's has an inode like any other. But `setup_udp_tunnel_sock` turns multicast loopback off, and that shows. A list of VXLAN
devices was not used, since it misses one that was moved to another namespace and left its socket behind.

**Second test.** `FunctionLink.ALocalDeviceWhoseFirstFlowMeetsItsOwnPortIsNotLockedOut`, in IPv4 and IPv6. On the real programs, with a device of four source ports,
78 of 400 packets passed before and 322 read `drop`; now all pass. That device needed `nolocalbypass`, without which it sends nothing to a program on its own host.

**Cost.** Another program on the function's own host or link can forge the packets of a VXLAN device from any port; both were trusted already. So it can for a
function that turns multicast loopback off. On a kernel without `udp_diag`, only the rule of eight ports is left.
