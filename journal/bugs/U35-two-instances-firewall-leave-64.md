# U35: Two instances of a firewall leave 64% clean at 100 packets/s, and a proxy's chain 97 to 99%.

Status: open
Class: CAUTIOUS

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Two instances of a firewall leave 64% clean at 100 packets/s, and a proxy's chain 97 to 99%. The first cause is guessed.

**Test.** `Instances.Open_U35_*`, for the firewalls.
