# N276: `export` failed on a gateway that was cut off, and never tried the next

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** With the first of two gateways cut off, `observe` worked and `export` exited 2 each time.

**Cause.** The command chose a gateway by `/v1/signer`, which a cut-off one answers from memory, and then made one try.

**Fix.** An export is tried again by the same rule as any read, from an empty file. That also covers a gateway that fails midway.

**Test.** `tests/bugs/clients/export_sticks_to_cut_off_gateway.py`.

**Cost.** With no gateway able to answer, the command takes longer to fail.
