# V504: A server that gets a new address or `server` name loses its ports, and `status` is healthy.

Status: fixed
Class: WRONG

**Found by.** Two models that tested the real programs of 0.7.0, as V504 and V408. Honest guests were a critical `inject`, and with no function drops got no record at all.

**Cause.** A row names its server. `save_node` moved a tap and its chains, and left the rows. An empty set counts as confirmed, so nothing was blind. A renamed set and a restore under other names did the same.

**Rule** (`control/ports.h`). Rows follow their taps, in the command that moves them. A server's tagger and exit move one by one, so a row is on both servers until the last has gone. Rows also follow a set that is renamed.
A change that leaves it unclear which set they are to be in is refused. `status` names chains with rows that reach no tap.

To key rows by a lasting name would need a name that cannot change, and `server` can. To blind a chain while it has such rows would let one forgotten row of a retired server hide every deed.

**Cost.** It changes what commands do, and so holds from edition 6. Until `upgrade finish`, only the warning does.

**Test.** `MovingPorts.V504_*`, `RestoredPorts.V504_*`, and `tests/bugs/cloud/moved_server_loses_its_ports.py`.
