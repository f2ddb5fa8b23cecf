# N6452: Another server's token, used on a running server, overwrites its settings

Status: fixed
Class: OTHER

**Found by.** A tester (a model), who gave a running server the token of a new one.

**Cause.** `join` guarded only the folders of ledger nodes and gateways. It exited 0, and `status` stayed healthy, since a reload keeps the settings that `up` began with. The next restart would have started the other server's nodes in place of this one's taps.

**Rule.** `join` refuses a folder whose settings are another server's, before it uses the token up.

**Test.** `AServerJoinsWithAToken`, which failed without the fix.
