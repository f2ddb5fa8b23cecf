# When a change is in effect

**The problem.** Each command listed the taps that it would wait for, and five lists were wrong (H601, H611, H612, H613, H624). Two holes in the holding of points let one tenant read
another's packets (H602, H618). A developer (a model) weighed these.

| Option | |
|---|---|
| List the taps from the difference in the settings | A repeat has no difference. |
| Save that list with the chain | One more thing to keep right through moves and expulsions. |
| **Name the chains, and judge each from its record whenever the gateway asks** | Chosen. The record has its taps, the revision of its last change, and what it has given up. |

A chain is in effect once each tap has saved that revision, and nothing that it gave up is still held. Every point of a tap that leaves is held, tunnels too, so that covers the former taps.
We first waited only for those taps' word. The controller releases a point a tick later, so a command that followed an exit of 0 could still be refused. It now waits for the release.

A tap that is sent its chains in pages can be past a change's revision and lack it, if the record has changed again since. So a tap now reports as saved only a revision at which it was whole.

**The verifier is not awaited.** The taps' logs say from which packet a version counts, and a verifier that is cut off has its own lease.

**The cost.** More commands exit 1 after 6 s while a tap is down: a new key, any change, and a move off a dead server. So does a repeat, for each batch of its file. A new leader has heard from nobody,
so it names a dead tap even for an old change. That errs on the safe side. A new chain is still awaited only with `--wait`, since it has no traffic.
