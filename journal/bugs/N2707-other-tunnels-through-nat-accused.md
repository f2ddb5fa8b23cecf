# N2707: In capture files, an honest NAT is accused for translating a client's ERSPAN, or VXLAN that holds ARP.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** Promise 4. Ten ERSPAN packets are 10 `modify` at the NAT and 10 on the next link. Ten ARP requests in VXLAN are 10 `modify` at the NAT. It is left of H820, and was the same before that fix.
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** Only read. `fit_changed_tunnel` looks at no mirror, and is reached only if the inner packet was tied.

**Test.** `tests/finds/field/other_tunnels_through_nat_accused.py`, which is expected to fail.
