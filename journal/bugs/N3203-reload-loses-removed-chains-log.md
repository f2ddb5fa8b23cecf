# N3203: A witness's reload loses the unread log of a chain that is being removed, so tampering in its backlog gets no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 73ce32a2.

**How it showed.** By install.md a reloaded witness hands its logs to its next process, and none of its three exceptions applies. The tagger was cut off from 1 to 21 s, the chain was removed at 9 s, and a witness was reloaded at 17 s.
None of 20 packets that its function dropped from 3 to 7 s got a finding (2 runs of 2). They read `tap_blind`. Without the removal all were told (1 run). 518afbab has it too (1 run).
The reload of an instance that had just left the chain lost its log too: 25 drops of 25 were untold (2 runs of 2), and none without the reload (1 run). That witness had no other chain. The script does not have this case.

**Cause.** `Tap::save_logs` passes over a chain that is `removed`, though its verifier has yet to read it. It saves retired logs only beside a present one, and `TapServer::step_down` hands nothing over if no chain is left.

**Fix.** A developer (a model) took that condition out. A chain that is being removed is handed on like any other. One whose points another chain has taken is not watched, so it is still not handed on.

A chain that the tap itself has left is another bug, [N3380](N3380-reload-loses-left-chains-log.md).

**Cost.** None.

**Test.** `AWitness.N3203_*` failed without the fix. The tester's script passed on the real programs (1 run).
