# K83: hooks before a kernel tagger see a held frame twice, and the frame loses its socket and route

Status: fixed

**Found by.** The project's own documents.

**How it showed.** `tcpdump` at an `rx` point shows each held frame twice. From the code, a frame held at a tunnel device in `external` mode lost its key.

**Cause.** A held frame leaves the kernel, and a program can send the new one only to the start of an interface's hooks.

**Fix.** [The kernel holds the frame](../holding-in-the-kernel.md). At `rx` it goes on behind the hooks, and at `tx` it keeps its socket and route.
Behind an earlier program at `tx`, nothing is held. The entry's last section has what Linux leaves no way to keep.

**Test.** `GatesTest.ACaptureSeesAHeldFrameOnce`, `GatesTest.AFilterOfTheHostsSeesAHeldFrameOnce`, `SentGatesTest` and `KeyedTunnelGatesTest`.
