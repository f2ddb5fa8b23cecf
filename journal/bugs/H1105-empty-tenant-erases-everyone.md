# H1105: Over HTTP, a retention time for a tenant whose name is empty erases every tenant's verdicts, and a key's withdrawal ends the provider's key.

Status: open
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** Promise 5. openapi.json, `tenant`: "Whose time it is, if not the cluster's." The command line and `POST /v1/keys` refuse an empty name for this reason.
- **What happens.** `PUT /v1/operator/retention?tenant=` gets 200, and another tenant's verdicts are erased. `DELETE /v1/keys/pager?tenant=` withdraws the provider's key.
- **Cause.** `query` (src/gateway/operator/api.cc) and the DELETE route of keys_api.cc do not tell empty from absent.
- **Runs.** 3 of 3 of the final script. **Fix.** Answer 400 to an empty `tenant` on every route.

**Test.** `tests/finds/ledger/empty_tenant_erases_everyone.py`, which is expected to fail.
