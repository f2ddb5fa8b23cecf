# N606: an error that a firewall sends late can hold any data without a finding

Status: open

**Found by.** A tester (a model), on the real programs.

**How it showed.** For each blocked datagram of 20 bytes, a function with `reject` sent an error that "quoted" 900 forged ones. After 1 s that is
`inject`. After 6 s it is only `tap_overflow`, against promises B8 and B9. Across a new key (`--new-key`) it was `inject` until ties were kept through
new settings, so that case is a regression.

**Cause.** The packet's bytes have been given up by then, and `Forgotten::take_traced` compares only the header.

**Fix.** None. Refusing a quote that is longer than the packet is not safe: an honest one may run on into the connection's next packets. It would also
leave forged data of the right length. A trace needs a hash of what Linux would quote, as `Unjoined` has. Dropping the ties at a new key again would
accuse honest late answers.

**Test.** `tests/bugs/verdicts/late_error_carries_forged_data.py`, also with `--new-key`.

**Cost.** None yet.
