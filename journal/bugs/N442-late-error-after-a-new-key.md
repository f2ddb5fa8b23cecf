# N442: after a new key or a witness's restart, a firewall's late ICMP error reads `inject`

Status: open

**Found by.** A tester (a model), on the real programs. It is older than the fix of [N380](N380-lost-fragment-accuses-firewall.md), which did not reach it.

**How it showed.** One fragment is lost before the chain, and a stock firewall says "reassembly time exceeded" 30 or 60 s later. If the key changed or the witness restarted meanwhile, that reads `inject`.

**Cause.** The witness's memory of first fragments begins empty with each log.

**Fix.** None, and none was tried: no tester was left to check one. Doubting every such error for 90 s after a new log would let a function inject them without a finding for that long.
The table could be handed over at a change of settings, with the key of its hashes. That would not help after a restart.

**Test.** `tests/bugs/kernel/late_error_after_new_key_accused.py`, expected to fail.

**Cost.** None.
