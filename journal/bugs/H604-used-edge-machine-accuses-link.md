# H604: Taps on a machine where the default cluster was once tried go on running that cluster's chain and show as up, so every packet is lost and the link can be accused.

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** 4.
- **What happens:** none of 1,201 packets arrives, and blocks read `tampered`. `status` has both taps up, and `--wait` takes them for ready. Only their `/healthz` fails, and the tagger's log says nothing.
- **Cause:** the cached revision is above the cluster's, so `Uplink::on_replicas_answer` (src/control/uplink.cc) discards every answer, while `Roster::note` takes that revision as saved.
- **Runs:** packets lost in 5 of 5; accused in the 2 of those whose verifier was `verifier-1`, as it is in the script. 207f277 has it.

**Test.** `tests/finds/operators/used_edge_machine_accuses_link.py`, which is expected to fail.
