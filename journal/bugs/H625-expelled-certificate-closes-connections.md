# H625: An expelled server's old certificate can keep closing the connections of the rebuilt server of that name.

Status: open
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** 10: "no power over the cluster. Once expelled it is refused everywhere."
- **What happens:** after `server admit`, the old certificate opens idle connections. The rebuilt server's verifier had to open at least 122 new ones, against none in the control. Its chain was behind at 1 of 60 looks.
- **Cause:** `ServerShares::add` (src/net/server_shares.cc) counts by the server's name, whatever the standing, and closes the oldest.
- **Runs:** 3 of 3.
- **Fix:** count connections without standing apart.

**Test.** `tests/finds/operators/expelled_certificate_closes_connections.py`, which is expected to fail.
