# V901: Another's filter on the `cwhold` devices cuts a connection to 40 packets/s.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** That lasted for as long as it sent, and the first link was accused. A new address on the fences' device did the same.

**Cause.** No fence came back, so each barrier waited a second and let one batch go. Later frames were parked behind that backlog.

**Fix.** An overdue barrier sends a probe the fences' way every 4 ms. If eight do not come back, fences are lost and not late: the queue then empties in order without them, and no spell begins until a probe of the process's returns. A fence has a type that no protocol takes, since the host could have taken one for the frame that it was copied from. A changed address makes new devices. See [Proving the devices](../proving-the-devices.md).

**Cost.** A connection that is parked as such a filter comes waits 32 ms, once for each queue.

**Test.** `ForeignFilterTest.V901_*`, which fail without it. The tester's script passed its one run, also with `--address`, with all 10,000 delivered; it is not in the tree.
