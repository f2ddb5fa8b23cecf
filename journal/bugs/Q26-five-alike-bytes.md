# Q26: A stranger whose address differs only in its first byte takes a stopped guest's tap name, and the tenant reads its connections.

Status: fixed
Class: SECURITY

**Found by.** A model that tested the real programs of 0.7.0, and had written none of them. Its figures are not our runs.

**Cause.** libvirt's tap device shows only the last five bytes of its guest's address.

**Rule** (`kernel/guest_check.h`). The frames show all six. One from or for such an address is not logged, and makes the port blind. A frame for a group shows nobody, so at such a device its connection is kept only within 0.2 s of a frame for the guest itself.
A stranger's multicast may then still be an `inject`, but names nothing: no sign tells it from one that a link has forged to the idle guest. That part needs edition 6, since edition 5 tells a flood by its name.

The same check guards a tap device that is known only by `--host-mac`, against any address that the row lacks.

**Cost.** One comparison of six bytes for each frame at a port.

**Test.** `SendingPortTest.Q26_*`, `PortsTest.Q26_*`, and `tests/bugs/cloud/five_alike_bytes_show_a_stranger.py`, to which we added the multicasts.
The script has no mark, since it was not run 20 times under load.
