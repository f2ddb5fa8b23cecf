# N543: beside a new key or its witness's restart, a finding names a connection as the NAT made it

Status: open

**Found by.** A reviewer (a model), who asked why tests/live_check had been changed to accept such names. Promise T22 and the witness guide say that findings name the connection as it entered.

**How it showed.** A NAT takes 0.2 s, and a later link drops a fifth of the packets. Two new keys gave 12 to 14 findings with the NAT's address, in each of four runs, and 12 on 9bb1a7a.
Two restarts of the witness gave some too. With neither, none of 560 had it. Their kind and hop are right.

**Cause.** Read from the code, not traced. They are about packets that were inside the NAT as its witness's log began. No tie in that log says what they entered as, so
`Evidence::name_as_sent` leaves the name that the later tap saw.

**Fix.** None was tried. Left to try: a finding below a NAT names no connection if its packet left that NAT in doubt.

**Test.** `tests/bugs/verdicts/finding_names_translated_connection.py --key`, expected to fail. tests/live_check reports `translated_name`.

**Cost.** None.
