# H605: With a gateway certificate of another authority, commands in the set-up folder refuse their own gateway even when given --ca.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** settings.md: "PEM files for clients, such as from a public authority". install.md, Reaching a cluster: `--ca FILE`.
- **What happens:** `status --ca company.crt` fails: "its proof that it is admitted is not from this cluster". With `--gateway` it works, but that skips the check for an expelled gateway.
- **Cause:** `GatewayOptions::connect` (src/cli/gateway_options.cc) gives `check_standing` one file for both TLS and the ledger's signature.
- **Runs:** 3 of 3. 207f277 works.
- **Fix:** check the signature with the folder's `ca.crt`.

**Test.** `tests/finds/operators/own_api_certificate_locks_out_commands.py`, which is expected to fail.
