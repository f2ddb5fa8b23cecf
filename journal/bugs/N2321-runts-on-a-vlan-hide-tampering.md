# N2321: If its traffic has a VLAN tag, a function that sends four runts a second can still drop any number of packets with no finding.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs, with the fixes of issue 42.

**How it showed.** It breaks promise 4, and is what is left of H402. In 3 of 3 runs, none of 400 drops was told, and all 4,000 packets read `tap_blind`, as before the fix. With the same runts and no tag, all 400 were told.

**Cause.** Only read. The link counts a tag that is in a frame's bytes, and Linux takes it out before the hook. So each honest frame adds 4 bytes to the surplus while a runt keeps the frames from agreeing.
`Balance::add_exact` then takes the runts for long frames, and excuses a packet for each byte.

**Test.** `tests/finds/plane/runts_on_a_vlan_hide_tampering.py`.
