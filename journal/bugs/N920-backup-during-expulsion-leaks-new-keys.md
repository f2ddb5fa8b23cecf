# N920: a backup that is read during a gateway's expulsion carries the new keys through it

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** Six readers asked for group 0 through a gateway while it was put out. In about 4 expulsions of 10 one of them got a key that stayed in use. [N881](N881-expelled-gateway-keeps-keys.md)'s fix was not whole.

**Cause.** One command both expels and rotates. A request that the gate had let in before was answered from the state after it.

**Fix.** A copy is judged again on its way out, by the state of the replica that made it, as a sync already was. That state has the new keys only if it has the expulsion.

**Test.** `tests/bugs/operator/backup_during_expulsion_leaks_new_keys.py`, which puts out 24 gateways, in two ways.

**Cost.** None.
