# N5751: If a tagger's old process is killed in a reload, its hold devices stay. After four such reloads the tagger cannot watch.

Status: fixed
Class: CAUTIOUS

**Found by.** A developer (a model), with `tests/bugs/kernel/reloads_meet_faults.py`.

**Cause.** A new process removed leftovers only if its predecessor named no attachment. A tagger has four groups for its devices, and each death after that step used one up. With none free, the chain was blind until a restart.

**Rule.** Each process removes every group but its own and that of the process which is handing over to it. So one dead process's devices may stay until the next start.

**Test.** That script with `--plan`, which kills five old processes in a row. Without the fix the cluster was not healthy a minute after the fifth. With it 20 runs passed, seven at a time on four cores.
