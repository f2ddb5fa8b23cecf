# N606: an error that a firewall sends late can hold any data without a finding

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** For each blocked datagram of 20 bytes, a function with `reject` sent an error that "quoted" 900 forged ones. After 1 s that is
`inject`. After 6 s it is only `tap_overflow`, against promises B8 and B9. Across a new key (`--new-key`) it was `inject` until ties were kept through
new settings, so that case is a regression.

**Cause.** The packet's bytes have been given up by then, and `Forgotten::take_traced` compares only the header.

**Fix.** If the function may reject, a trace keeps the packet's data, for the last 16 MiB of them, and always a hash of as much as Linux quotes. A late quote is compared as a prompt one is,
and may run on into the connection's next packets, given up or held. An error about a first fragment had the same gap: its quote may now be no longer than the fragment.

A hash alone would have left every shorter quote unchecked. Past the 16 MiB such a quote is still in doubt, and no finding.

**Test.** `tests/bugs/verdicts/late_error_carries_forged_data.py`, also with `--new-key`, and `Errors.ALateOne*`.

**Cost.** With `reject`, up to 16 MiB a chain, again for each earlier setting of the last 30 s, and a copy and a hash of each blocked packet. A trace is about 70 bytes larger.
