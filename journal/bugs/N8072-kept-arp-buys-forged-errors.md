# N8072: Each ARP frame that a link kept let it forge an ICMP error, and neither was a finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** 0 of 20 forged errors about tunnels' packets were told, where 0.7.0 told all. It came with [the marks](../marking-frames.md), so no release had it.

**Cause.** Such an error may quote too little to name a connection, so any loss excuses it. That included losses which are themselves excused.

**Fix.** `MarkedFrames::may_be_answered` says which losses count, to a core and a count alike. Link talk and frames that no bridge forwards never do. A frame for a group does only on a chain with a routed link, whose router may answer a ping to it.

**Cost.** On such a chain a kept multicast, which is a minor `drop`, still excuses one such answer. So does any other `drop` on a link, on every chain.

**Test.** `Marks.N8072_*`, in simulated time. `tests/bugs/core/kept_arp_buys_forged_errors.py` shows it on the real programs. It has no mark, since it has not been run 20 times under load.
