# N3443: In capture files, an honest NAT is accused if it blocks a segment and passes it in pieces when it is sent again.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 1b44f9ba, with a generator of honest chains that resend.

**How it showed.** Promise 4. A NAT that may drop blocked one segment. It came again 200 ms later, and the NAT's card cut it in two, as it did all others. `verify` gave one `modify` at the NAT (3 runs of 3).
That takes IPv6 or IP ids of 0, and the repeat was the connection's next segment. It is also accused, with any ids and no offload, if a connection's first segment is blocked and a shorter one is sent in its place.
It is a regression from [N3043](N3043-nat-shortens-segment-clean.md)'s fix, in e3e32705: 73ce32a2 and 518afbab find nothing.
A firewall with no `nat` is accused of the shorter repeat by 73ce32a2 too, with IPv6 or ids of 0.

**Cause.** We only read it. A piece is tied to a copy whose rest never leaves, and `Reconciler::await_rest` sets `accuses_next` without asking whether another packet that entered holds the same bytes.

**Test.** `tests/bugs/captures/nat_blocked_then_resent_accused.py`.

**Fix.** The accusing half of N3043's fix is undone. A tied piece whose rest never leaves only makes its block unknown. The same script is now marked as fixed.
The firewall with no `nat` is older, and is [N3391](N3391-shorter-repeat-accuses-firewall.md).
