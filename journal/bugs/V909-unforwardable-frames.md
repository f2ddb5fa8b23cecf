# V909: Frames that no bridge may forward were the first link's `drop`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** PTP to a reserved address, and datagrams from a zero or group address, each gave a finding against the link alone.

**Cause.** `br_handle_frame` goes by both Ethernet addresses, and the taps went by a list of types.

**Fix.** The sender's tap marks these, and frames with a broken IP header, which `br_netfilter` discards. Their loss is a minor `drop` that names the sender; see [the marks](../marking-frames.md). A fragment that is never completed, on a bridge that tracks connections, is [N8200](N8200-link-cuts-or-keeps-fragments.md).

**Cost.** Such a loss does not count in the chain's drop rate. A chain of edition 5 has no marks, so this holds once the upgrade is finished.

**Test.** `Marks.V909_*`, in simulated time. `tests/bugs/field/unforwardable_frames_accuse_link.py` passes on the real programs. It has no mark, since it has not been run 20 times under load.
