# N401: Linux's NAT was accused when a tenant sent UDP with a wrong checksum

Status: fixed

**Found by.** A tester (a model). The fix of [N395](N395-nat-stops-translating-udp.md) caused it.

**How it showed.** Three such datagrams of a live connection, through nftables' masquerade, read `modify`.

**Cause.** Conntrack finds them invalid, and they pass untranslated. The witness allowed that for TCP only.

**Fix.** The rule of [N400](N400-restart-makes-idle-nat-accused.md).

**Test.** `tests/bugs/kernel/linux_nat_accused_of_bad_udp.py`.

**Cost.** Each such datagram causes an overflow lapse, which also leaves blocks of other connections at that moment `unverifiable`: 89 of 2,703 in the
test. A firewall that drops invalid packets has none.
