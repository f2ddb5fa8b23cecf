# V409: A veth whose guest gets its address after it is up stays `blind` for good.

Status: fixed
Class: CAUTIOUS

**Found by.** A model that tested ports on the real programs of 0.7.0, and had written none of them. Its figures are not our runs.

**Cause.** Linux tells the host nothing of a far end's new address, and `Bindings` judged a suspect again only on news.

**Fix.** A point that is blind because of an interface looks at it again each second.

**Test.** `PortsTest.V409_*`, and `tests/bugs/cloud/late_guest_address_blinds_for_good.py`.
The script has no mark, since it was not run 20 times under load.
