# N8029: A link that drops all of a busy chain's packets for 20 s pages nobody

Status: open
Class: OTHER

**Found by.** An outside tester (a model), whose report and runs these are.

It is OTHER. Takes: fault (a link dies). Found by the clients' tester, on 144d76e4.

**Promise.** R24 and tenants.md: a drop is a `warning` "from 0.1% of the chain's packets". **It keeps the letter of src/gateway/README.md,** which divides by the last one to two minutes, so this may be judged a limit. But the chain lost 100% for 20 s.

**How it showed.** A chain carries 30,000 packets/s for 25 s. Its last link then drops everything for 20 s, and the senders back off to 20 packets/s, as TCP does. The only drop incident is `info`: "the chain lately lost 0.054% of its packets".
The manual's pagers (`--severity warning`, `--min-drop-rate 0.001`) leave that out. By the code it becomes a warning only if the outage outlasts the two minutes. A dead *function* with the same effect is critical after 2 s.

**Runs.** 5 of 5. Control (30 packets/s before): 3 of 3 are warnings.

**Cause** (read; the control supports it). `severity_of` rates drops by `recent_coverage`, which the traffic before the outage fills, while the outage itself silences the senders. *Fix:* also rate an incident by the chain's packets in its own time, or make it a warning when nothing at all passes a hop for 2 s and 20 packets.

**Script.** `dead_link_of_busy_chain_pages_nobody.py`, for `tests/bugs/core`, 55 s.
