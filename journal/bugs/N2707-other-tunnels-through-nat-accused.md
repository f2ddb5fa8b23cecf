# N2707: In capture files, an honest NAT is accused for translating a client's ERSPAN, or VXLAN that holds ARP.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** Promise 4. Ten ERSPAN packets are 10 `modify` at the NAT and 10 on the next link. Ten ARP requests in VXLAN are 10 `modify` at the NAT. It is left of H820, and was the same before that fix.
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** `tie_tunnel` looked at no mirror, and was reached only if the inner packet was IP. And a frame whose tunnel a function had altered did not go on as it left, so the next link was blamed too.

**Fix.** The outermost packet that crossed the chain is tied, be it a tunnel or a mirror. What is not IP inside is found by its bytes. The next link is always held to the frame that left the function.

**Cost.** None known.

**Test.** `Around.N2707_*`, which also harms the translated packet in three ways. The script that first showed the bug passes, and failed before the fix.
