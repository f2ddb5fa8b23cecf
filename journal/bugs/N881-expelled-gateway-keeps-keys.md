# N881: expelling a gateway rotates no key

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A backup passed through a gateway, whose server was then expelled. The command said that it had rotated the keys of 0 chains, against X9.

**Cause.** A backup holds every chain's key, and any gateway may ask for one. Only ledger nodes were taken to know all keys.

**Fix.** A gateway that is removed, expelled or moved counts as having known every key. To note which gateways had passed a backup was weighed. A stolen one can take a backup from any group's leader without group 0 hearing of it.

**Test.** `tests/bugs/operator/expelled_gateway_keeps_live_keys.py`.

**Cost.** Removing or moving a gateway costs every chain a new key, and so about a second without a clean verdict.
