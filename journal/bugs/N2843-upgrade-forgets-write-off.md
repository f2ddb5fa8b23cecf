# N2843: A write-off that is given before an upgrade, as its steps say, is forgotten, and the upgraded cluster serves nothing.

Status: fixed

Class: LATE

**Found by** a tester (a model), at 518afbab.

**How it showed.** One of five ledger nodes is dead. The operator writes it off on the other four, which all log that, and then upgrades the nodes one by one.
`status` then fails for the 40 s that were watched. A second write-off mends it in about a second.
It showed in 2 of 2 runs from 27175e74, and 1 of 1 from 207f277. Both controls, which bring the node back, passed.

**Promise.** [The upgrade's first step](../../CHANGELOG.md): "Bring back or write off any dead ledger node, since the new ones wait for it."

**Cause.** `take_write_offs` deletes the file, and `Driver::written_off_` is only in memory. So the second step's restart undoes the first step.
The write-off must come after the new ledger nodes have started.

**Test.** `tests/finds/ledger/upgrade_forgets_write_off.py`.

**Fix.** The upgrade's steps now write the node off after the restart, which the tester saw work. Its script followed the old steps, and is gone.
