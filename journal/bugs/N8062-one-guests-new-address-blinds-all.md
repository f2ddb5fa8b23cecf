# N8062: One guest that changes its Ethernet address hides all its neighbours' drops, on a routed link and in edition 5.

Status: fixed
Class: CLEAN

**Found by.** A model that tested the real programs after the fix of [V407](V407-watched-port-with-new-address.md), before its release. Its figures are not our runs. None of 40 drops was told. 0.7.0 told all.

**Cause.** A veth's new far end made its port unwatched, which is a lapse with no bound and no end. Where nothing says whose a packet is, that excused anyone's.

**Rule** (`kernel/watcher_news.cc`). The exit still sees all that its point takes, so it tells only that the guest has this address, by the lapse that a tagger gives for an unlisted sender. That excuses a packet only if it is known to be for that address, and no exit logs frames for it.
The port reads `blind` as before. But it no longer fails `status` or a reload, since any tenant can cause it.

**Cost.** V407 is open again on a routed link, in a count and in edition 5.

**Test.** `PortsTest.N8062_*`, `PortDoubts.N8062_*`, and `tests/bugs/cloud/one_guests_new_address_blinds_all.py`. The script has no mark, since it was not run 20 times under load.
`PortsTest.V407_*` asked for the lapse with no bound. It now asks for the new one over the same time.
