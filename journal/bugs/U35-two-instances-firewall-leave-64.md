# U35: A proxy's chain reads only 97 to 99% clean.

Status: open
Class: CAUTIOUS

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Two instances of a firewall leave 64% clean at 100 packets/s, and a proxy's chain 97 to 99%. The first cause is guessed.

**Mended in part.** The firewalls' chain has read 97% or more since the changes of [stolen-time.md](../stolen-time.md) and [holding-less.md](../holding-less.md). We did not find which did it. The proxy was not run again.

**Test.** `Instances.U35_*`, for the firewalls. The proxy has none.
