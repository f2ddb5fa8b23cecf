# N2925: After a burst on a starved machine, a chain once gave no verdict for about a minute, and was neither shed nor skipped.

Status: fixed
Class: LATE

**Found by.** A developer (a model), in one of five runs of H907's script, while other work filled the machine.

**How it showed.** A chain of 300,000 packets/s got 3 million more in a second, which read `no_evidence`. Its verdicts ended 2 s later, and none had followed when the run ended. So none of 15 drops was told by then.
The run kept no logs, and did not check whether readers were told that they were behind, or whether the verifier was alive.

**Cause.** The verifier was dead. The script caps each node's data at 8 GiB with `ulimit`, and restarts none. On our first run with logs, verdicts stopped in the same way, and the verifier aborted with `std::bad_alloc` 17 s after the burst.
It knew only of the machine's and the control group's memory, so it took 62 GiB for its budget. With a cap of 20 GiB it held 2.7 GB, had mapped 8.6, and skipped after 20 s. Our lead, `watch_backlog`, was wrong.

**Fix.** The default budget also follows the limits on data and address space. Only half of such a limit counts as usable, since the allocator keeps what it has emptied mapped. [N3301](N3301-core-keeps-room-of-decided-packets.md) was a part of the excess.
In five runs under the same cap the verifier lived, skipped the burst within 5 s, and had mapped at most about 3.2 GB where we looked.

**Test.** `UsableMemory.N2925_StaysWithinAUlimit`. It was not run without the fix, where nothing reads that file.

**Cost.** Under a `ulimit`, a burst is skipped sooner. A `memory_mib` that is set too high is still obeyed.
