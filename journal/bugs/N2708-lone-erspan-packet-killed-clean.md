# N2708: In capture files, a function can kill all of a tenant's ERSPAN packets, however few, and they read clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** captures.md: "a TTL that goes from over 8 to under 2 ... is `modify`". One of 401 packets is ERSPAN. A function sets its outer TTL to 1 and changes its id, and `verify` exits 0. So it does for ten of ten, or if their session changes. It is left of H832.
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** Only read. With no equal headers the captures pass for two mirror sessions, though nearly all their frames are in no mirror. `is_killed` is then not asked.

**Test.** `Around.N2708_*` has replaced the tester's script, which failed before the fix.

**Fix.** Other headers pass for a second session only if most of the capture is mirrored. Otherwise they are a doubt.
