# Q32: A switched link drops every second DNS query to one service, and that is only `minor`.

Status: fixed
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 0.7.0. The figures of how it showed are that tester's.

**How it showed.** A link dropped 750 queries or SYNs, a quarter of the chain's packets. All had the label, and neither of the manual's pagers heard.

**Cause.** A drop earned the label if its connection lost every packet that it had in the block. A connection of one packet always does.

**Fix.** The link must also not be passing that service. [The decision](../earning-the-switched-label.md) has the rule, and what it leaves to a security group.

**Cost.** While a link refuses anything, its far end's runs are fetched, up to 8,192 packets a second for each source. A labelled drop's block waits for one more round trip. We did not measure either.

**Test.** `Refusals.Q32_*`, on four paths. `tests/bugs/core/switched_link_kills_dns_quietly.py`, also with `--tcp`, has no mark since those cover it.
