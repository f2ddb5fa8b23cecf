# Pushing incidents

**Problem.** A tenant had to run a follower to hear of tampering. The pilot's report (not our run) asks for a signed webhook and syslog over TLS: each incident
within 5 s, at least once, in order, across a gateway's death and an hour's outage of the receiver, and with no tenant delaying another.

## Where undelivered incidents wait

| Option | |
|---|---|
| A queue on the gateway's disk | Dies with the gateway. |
| A replicated queue for each destination | A second copy of every incident, with its own retention. |
| **A cursor in the incidents that the ledger has anyway** | Chosen. An outage of any length costs no space, and order comes free. |

The cursor is in the tenant's record in group 0. A gateway saves all of its cursors in one command every 2 s, and only those that passed an incident or whose
error changed. Saving whenever a cursor moves would have been wrong: a group's positions count every tenant's incidents, so quiet tenants' cursors move all the time.
The price is one read a second for each destination and each group that holds its tenant's chains. That was not measured on a fleet.

## Which gateway sends

| Option | |
|---|---|
| All of them | No failover to get wrong, but every page comes two or three times. |
| A lease in group 0's log | A write a second for ever, to prevent repeats that at-least-once allows anyway. |
| **Rendezvous hashing over the gateways that group 0's leader hears** | Chosen. It stores nothing. Two gateways may disagree for a moment, and that only repeats incidents: neither sends one before all earlier ones were taken. |

A gateway stops pushing when it would stop honouring tokens, so that a removed destination is served no longer than a withdrawn token works.

## Incidents that grow

The feed shows an incident again whenever it grows, which under a lasting attack is several times a second. Sending each version would flood a pager. Sending the last
version too would mean holding the cursor back until the incident ends. So an incident goes when it is new, when its severity changes, and every five minutes while it grows.

## Syslog has no acknowledgement

With one long connection, a write that the kernel took says nothing, and the first message after a receiver's restart is lost. RELP acknowledges, but few receivers speak it.
So each batch has its own connection, and counts only after an orderly close with nothing unacknowledged in our socket (`SIOCOUTQ`). A peer that closes with unread bytes resets
the connection, and one that closed before our bytes came has not acknowledged them. A TLS `close_notify` alone was our first idea, and misses the second case.

## Whom a tenant may make a gateway call

A list of names is not enough, since a tenant can point its own name at the provider's inner network, and change it after any check. So the address is checked at each
connection, and a name opens only public addresses. The list is for each tenant, or one tenant could write into another's syslog.

libcurl could have done the webhook. But it cannot half-close TLS for syslog, and the address check would have been written twice. Both use one Asio coroutine, on one side thread.

## Measured

`IncidentsArePushed`, one run on a loaded machine, with rsyslog 8.2302 and another tenant's receiver hanging. From the deed to the last of three receivers: 2.1 s; with either
gateway killed just before, 1.4 and 1.2 s. From the end of an outage in which both gateways restarted: 1.0 s. The hour's outage is tested in simulated time only: 3,600 incidents, in order, none twice.

## The provider's own destinations

A provider had to add a destination for each tenant, and got the tenant's view. Its own now use the same pusher, under the empty tenant's name, which already meant everyone in the feed.

| Choice | Instead of | Why |
|---|---|---|
| They are in the cluster's settings, as the provider's keys are | A tenant's record with no name | That needs no new field, but a dozen loops over tenants (trails, counts, tokens, listings) would each have to skip it. |
| `--all-tenants` and `/v1/operator/destinations` | Leaving out `--tenant`, as with keys | A forgotten flag would send one tenant's receiver everyone's incidents. |
| A tenant's acknowledgement is sent as a note | The operator's view as it is | There it counts as `acknowledged`, which would let a tenant stop the provider's reminders. |
| Any receiver | An allowance | Whoever may add one may also set allowances. |

`taps` has no single guest's port: it gives the set's point. An incident that began before the last change of settings has no `taps` at all.
