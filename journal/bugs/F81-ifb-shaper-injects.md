# F81: an `ifb` shaper behind a `tx` point made every packet an `inject`

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** Each packet was logged twice.

**Cause.** `ifb` gives a frame back to its interface, whose egress filters all run again.

**Fix.** The node lists the interface's filters at each change, and tells the program which `ifb` devices they redirect to. A frame that comes from one of those
is not matched. Skipping every frame from any `ifb` would miss those shaped on a device above, which the point has not seen. A mark on the frame could be
forged, and would disturb other filters. The moment in which a shaper is added counts as unwatched.

**Test.** `WatcherTest.SeesAFrameOnceThoughAShaperGivesItBack` fails on `9bb1a7a`. `SeesWhatComesFromADeviceThatItRedirectsToButIsNoShaper` guards against
hiding. The tester's script gets no finding.

**Cost.** One map look-up for each frame at a `tx` point. Only `mirred` is recognised.
