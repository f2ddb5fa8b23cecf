# N3441: In capture files, a link can add bytes after a packet unseen if only its far end is captured inside a tunnel.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 1b44f9ba.

**How it showed.** captures.md: a new trailer on a link must be a habit and needs `--link-changes trailers`, or the block is `not_captured`. The exit was captured inside VXLAN, and one inner frame had gained 8 bytes.
Its block was clean, and `verify` exited 0 (3 runs of 3). So it was with 40 random bytes on every frame (1 run). With 200 bytes the block is unknown. It is left of K10.
73ce32a2 and 518afbab have it too. For frames with a VLAN tag it is new since 73ce32a2, which doubted all of those, honest or not.

**Cause.** We only read it. `Dissected::trailer` holds what follows the outermost packet, or the one in a mirror. Once the tunnel is taken for a way of capturing, nothing compares a short trailer inside it.

**Test.** `tests/bugs/captures/trailer_inside_new_tunnel_clean.py`.

**Fix.** What follows the innermost packet inside a tunnel is part of the frame's trailer. The script was the expected failure.
