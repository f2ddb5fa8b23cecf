# N4601: A port takes a stranger's interface whose address differs in its first byte.

Status: fixed
Class: SECURITY

**Found by.** A model that [tested ports](../trying-ports.md), and had written none of them.

**How it showed.** A row gave `02:00:00:00:01:01`, and its name went to a veth whose guest had `06:00:00:00:01:01`. The port read `watched`. The tenant saw the stranger's addresses and ports, and 30 of its packets as drops.

**Cause.** To fit libvirt's tap devices, the first byte was ignored for every interface. `--host-mac` was also matched against a veth's far end, which a guest may set.

**Rule.** An address matches whole, or as libvirt writes it on the host's end: with `fe` first, or `fa` if it had `fe`. `--host-mac` matches only the host's end.
Two guests that differ only in the first byte still look alike on a tap device, so one name on one server cannot be in rows for both.

**Test.** `PortsTest.N4601_*` and `Ports.N4601_*`.
