# K83: From Linux 6.4 a frame held at tx skips the next interface's generic XDP filter, and a hook that is added during a spell misses held frames.

Status: open
Class: SECURITY

**Found by.** The project's own documents.

**How it showed.** `tcpdump` at an `rx` point shows each held frame twice. From the code, a frame held at a tunnel device in `external` mode lost its key.

**Cause.** A held frame leaves the kernel, and a program can send the new one only to the start of an interface's hooks.

**Fix.** [The kernel holds the frame](../holding-in-the-kernel.md). At `rx` it goes on behind the hooks, and at `tx` it keeps its socket and route.
Behind an earlier program at `tx`, nothing is held. The entry's last section has what Linux leaves no way to keep.

**Test.** `GatesTest.ACaptureSeesAHeldFrameOnce`, `GatesTest.AFilterOfTheHostsSeesAHeldFrameOnce`, `SentGatesTest` and `KeyedTunnelGatesTest`.

**Reopened.** This entry was "hooks before a kernel tagger see a held frame twice, and the frame loses its socket and route", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: From Linux 6.4 a frame held at `tx` skips the next interface's generic XDP filter, and a hook that is added during a spell misses held frames. One held at `rx` loses its assigned socket.

**Test of what is open.** `UpperGatesTest.Open_K83_*`.
