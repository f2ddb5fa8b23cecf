# N2630: If over 256 incidents are growing, a gateway's restart pushes the rest again, though they are acknowledged.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** push.md: an incident comes again "unless it is acknowledged", and a takeover "may repeat what was sent in the last few seconds". Tampering on 320 chains is pushed and acknowledged.
The gateway restarts 12 s later, and 64 come again. 5 of 5 runs. With 220 chains none did.

**Cause.** Only read. The saved progress names only `kMostToldSaved` incidents, and `Subscription::is_due` does not look at the acknowledgement. This is left of H708.

**Test.** `tests/finds/clients/restart_pages_acknowledged_past_256.py`, which is expected to fail.
