# N442: after a new key or a witness's restart, a firewall's late ICMP error reads `inject`

Status: fixed

**Found by.** A tester (a model), on the real programs. It is older than the fix of [N380](N380-lost-fragment-accuses-firewall.md), which did not reach it.

**How it showed.** One fragment is lost before the chain, and a stock firewall says "reassembly time exceeded" 30 or 60 s later. If the key changed or the witness restarted meanwhile, that reads `inject`.

**Cause.** The witness's memory of first fragments begins empty with each log.

**Fix.** At a change of settings the witness keeps its ties, with their key, for 90 s, and asks them about each packet that the new ones cannot place. So the error is checked as before.
After a restart nothing can check it. For 90 s a "reassembly time exceeded" that quotes a first fragment and goes to its sender is then in doubt. No function or link can cause a restart.

**Test.** `tests/bugs/kernel/late_error_after_new_key_accused.py`, with a key and with a restart, and `Errors.OneMayBeAboutAFragmentFromBeforeARestart`.

**Cost.** A witness keeps the tables of up to eight earlier settings, and their keys, for 90 s. For as long after its start, a forged error of that kind is `unverifiable`, and no finding.
