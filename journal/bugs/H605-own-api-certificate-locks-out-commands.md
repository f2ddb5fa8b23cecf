# H605: With a gateway certificate of another authority, commands in the set-up folder refuse their own gateway even when given --ca.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise:** settings.md: "PEM files for clients, such as from a public authority". install.md, Reaching a cluster: `--ca FILE`.
- **What happens:** `status --ca company.crt` fails: "its proof that it is admitted is not from this cluster". With `--gateway` it works, but that skips the check for an expelled gateway.
- **Runs:** 3 of 3. 207f277 works.
- **Fix:** check the signature with the folder's `ca.crt`.

**Cause.** One file served both to check the gateway's TLS and to check the ledger's signature.

**Fix.** The signature is checked with the folder's `ca.crt`.

**Test.** `tests/bugs/operator/own_api_certificate_locks_out_commands.py`. The tester's script passes, with and without `--control`.
