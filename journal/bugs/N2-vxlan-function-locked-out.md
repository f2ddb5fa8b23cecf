# N2: a VXLAN function on an inline witness's own host is locked out and accused, if one of its first eight flows meets its own port

Status: open

**Found by.** A tester (a model), on the real programs.

**How it showed.** After 2,000 to 29,000 connections in the tester's runs, no packet passed, and all read `drop`.

**Cause.** A function that had once answered from its own port was held to it. A VXLAN device hashes each flow to a source port, and so meets its own by chance.

**Fix.** The port no longer matters for a function on another host: its link is trusted, and the interface shows that a packet came by it. On the witness's own
host, where all share an interface, the rule stays, but not for a function that has already changed its source port eight times.

**Test.** `FunctionLink.AFunctionThatSendsFromManyPortsMayUseItsOwnToo` and `AForgedSourceOnAnotherInterfaceIsRefusedAndANewLinkIsFollowed` failed before. The
tester's script passed 600,000 of 600,000, 12 of them from the function's own port.

**Cost.** Another program on the function's own host or link can now forge its packets from any port; both were trusted already. A VXLAN device on the witness's
own host is still locked out if one of its first eight flows meets its own port: about one start in 8,000, and only if its port range holds that port.

**Review.** A reviewer (a model) opened this again, since a rare false `drop` is still one. It is mended for a function on another host.
`FunctionLink.Open_N2_ALocalDeviceWhoseFirstFlowMeetsItsOwnPortIsNotLockedOut` shows what is left.
