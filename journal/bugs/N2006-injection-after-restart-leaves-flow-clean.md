# N2006: For half a minute after a tap's restart, packets that are injected into a connection leave all its blocks clean, and are told only as strays.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** verdicts.md makes an injected packet a stray "unless its connection's block or the pool's was open then", or "Just after a tap's own losses". From 20 to 25 s after the tagger restarted, the last link
injects 30 packets into a call. All are told, as strays. Every block of the call's flow is `clean` or `intact` (3 runs of 3). Without the restart, 10 of its 18 blocks are not (1 run).
This may be what [N1811](N1811-injection-leaves-its-block-under-overload.md) saw, and it needs no overload.

**Cause.** For 30 s after a gap, an injection lists a slow reroute or a held packet under `or`. Any other reading made it a stray.

**Fix.** Those two readings are about a packet that the gap has doubted already, so the injection keeps its block. It is a stray only if a gap or a copy may hide the packet that it is the altered form of.

**Test.** `Excuses.N2006_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
