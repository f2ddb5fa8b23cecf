# H1105: Over HTTP, a retention time for a tenant whose name is empty erases every tenant's verdicts, and a key's withdrawal ends the provider's key.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** `PUT /v1/operator/retention?tenant=` set the cluster's time, and `DELETE /v1/keys/pager?tenant=` withdrew the provider's key.

**Cause.** The routes took an empty name for none.

**Fix.** Every route answers 400 to an empty `tenant`. The chain commands had the same mistake with `--tenant ''`.

**Cost.** A request that sent an empty `tenant` to mean any must leave it out. Earlier releases' chain commands did.

**Test.** `TwoGateways.H1105_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
