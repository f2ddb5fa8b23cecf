# K83: hooks before a kernel tagger see a held frame twice, and the frame loses its socket and route

Status: open

**Found by.** The project's own documents.

**How it showed.** `tcpdump` at an `rx` point shows each held frame twice. From the code, a frame held at a tunnel device in `external` mode lost its key.

**Cause.** A held frame leaves the kernel, and a program can send the new one only to the start of an interface's hooks.

**Fix.** Mended: a frame with a tunnel key is never held. Earlier filters may overwrite marks (F115), the hash and queue come back (F76), and from Linux 6.4 a generic XDP program runs once (N144). Frames that an
older kernel cuts up count as all their packets against the process's pace, so they do not slow TCP to a fifth, but lose coverage (reasoned; not run on such a
kernel). Left: the second pass, the socket, the route and IPsec state. No helper restores those. `ifb` would keep them, but skips the filters *behind* the
tagger too, and needs a queue that can hold ([holding-without-harm.md](../holding-without-harm.md)).

**Tried again** by a developer (a model). netfilter's queue is the one way to let a process decide when a frame goes on while the kernel keeps it, with its socket and route, and it resumes behind the hook. But Linux refuses
it at an interface's own hooks (`nft_queue_validate`: the netdev family has no function to go on with). The IP and bridge hooks that have it are not the tagger's point, and see only frames that are routed or bridged.
The build machine's kernel refused a `queue` rule in the `ip` family too, so nothing more could be run.

**Test.** `KeyedTunnelGatesTest.AFrameWithATunnelsKeyIsNotHeld` fails on `9bb1a7a`. `GatesTest.Open_K83_AnEarlierCaptureSeesAHeldFrameOnce` shows what is left.

**Cost.** No block is clean if the tagger's point is an `external` tunnel device.
