# N500: a new ledger node at an expelled one's address was written off, and shown verdicts were lost

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A ledger server was expelled and its node removed. A new one got its address. After a power cut two disks came back old and the new node booted last.
The other four elected without it, and 10 of 21 shown verdicts were gone.

**Cause.** An expulsion lists the addresses to write off. Only that server's admission took one out, so every start wrote the live member off again.

**Fix.** A ledger node that registers ends every write-off of its address. Ending it when the old node is removed was the other way, but a backup that lists the
old node would then wait for it. Running nodes also held the write-off in memory: see [N501](N501-followers-keep-write-off.md).

**Test.** `tests/bugs/operator/reused_address_stays_written_off.py`.

**Cost.** None.
