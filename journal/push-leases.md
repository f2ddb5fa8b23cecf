# Who pushes a destination

**The problem.** A destination fell to a gateway with a heartbeat. That says nothing of whether it can read the tenant's incidents (H703), or pushes at all (H1117). A gateway kept its share and its cursor through a pause (H707), and an heir knew nothing of what had been sent (H708, H1110). Testers, who were models as we are, showed each on the real programs.

| Option | Outcome |
|---|---|
| Keep heartbeats, and only report a failed read | `push list` would be true, but the alert would still not come, though another gateway could send it. |
| The leader grants each destination by name | Exact. But every request would walk all tenants on group 0's leader, three times a second for each gateway. Not built. |
| A lease in the replicated state | A write for each renewal, on the group that is already the bottleneck (N1745). Not built. |
| **Gateways offer, and the leader repeats all offers of the last 1.4 s** | Chosen. An offer lists the tenants that its gateway cannot read. Each gateway works out the same owner by rendezvous hashing. The leader keeps nothing on disk. |

A gateway serves only for 1.4 s after its last answered offer. It begins a destination 0.8 s after it became the owner, from a directory that was current by then, so it has the former owner's last report. That wait also covers a new leader, whose first answer names only the first gateway to ask.
A report names the progress that it began from, and group 0 refuses one that does not follow from what is saved.

**Costs.** Nothing is pushed while group 0 has no leader, where pushing went on for 30 s. A takeover needs about 3 s, not 2. Progress is saved every 0.5 s while there is news, not every 2 s, and holds up to 256 ids. These follow from the constants; the simulated tests bound a takeover by 5 s.

## Syslog

The tester proposed to count a batch only on the receiver's close_notify. But the manual had promised that reading and closing is enough, and a receiver that does just that would get its first batch for ever.
In TLS 1.3 a server can refuse after the client has finished only over the client's certificate. So proof is demanded only of one that asked for a certificate.

We first meant to wait for an early close *after* writing, to catch receivers that refuse above TLS. That would fail a receiver which reads once and closes. Waiting before the write costs the same 100 ms, and fails nobody.
A receiver that reads all, throws it away and closes in order cannot be told from a sound one. The manual says so.
