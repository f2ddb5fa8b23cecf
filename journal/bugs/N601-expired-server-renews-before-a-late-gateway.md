# N601: after a restore, an expired server stays in if the gateway that remembers is over two minutes late

Status: open

**Found by.** A developer (a model), in what N511 left. Shown on the real programs.

**How it showed.** As in N600, but the gateway that remembered started after 150 s. The expired server had renewed its certificate, and stayed in.

**Cause.** The wait for gateways ends two minutes after the first is up. A renewed certificate does not say which it replaced, so putting the clock
forward cannot undo it.

**Fix.** None. Waiting for ever lets one gateway that is gone stop the certificate clock, so that nothing would expire. Undoing such renewals needs a
record of them, which was not built. The operator can expel the server.

**Test.** `tests/bugs/operator/expired_server_returns_before_gateway.py --late`.

**Cost.** None yet.
