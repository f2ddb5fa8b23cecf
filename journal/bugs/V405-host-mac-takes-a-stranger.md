# V405: With `--host-mac`, a reused veth name shows another tenant's connections.

Status: fixed
Class: SECURITY

**Found by.** A model that tested ports on the real programs of 0.7.0, and had written none of them. Its figures are not our runs.
The first tenant read a stranger's addresses and ports in 1,000 `drop` findings.

**Cause.** `Bindings::owner_of` compared the interface's own address alone, though Calico gives all veths one, and udev derives it from the name. The manual advised the flag for this very case.

**Rule.** Where signs disagree, the port is blind. A veth must show `--host-mac` on the host's end and one of the row's addresses on the other. A tap device whose address is udev's for its name shows nobody.

**Cost.** A row for a veth whose other end is not the guest's own needs that end's address as another `--mac`, and a tap device with udev's address needs one of its own. Interfaces that are watched at the upgrade stay so.

**Test.** `PortsTest.V405_*`, and `tests/bugs/cloud/host_mac_gives_a_port_to_a_stranger.py`. `PortsTest.N4601_NoGuestCanShowAHostEndsAddress` took a veth whose other end was a stranger's, and now needs both ends.
The script has no mark, since it was not run 20 times under load.

**Left to check** (by a model's reading, not run). Such a port's lapse covers its neighbours too in edition 5, on a routed link and in a count, as N8060's and N8062's did. So may a new tap device's, for 3 s after a new owner (Q26).
