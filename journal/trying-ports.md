# Trying ports

A model that had written none of [ports](ports.md) used them on the real programs, by the manual. All ran on one shared machine, with veths for guests: three taggers on three named servers, a function, an exit whose receiver was a port too, two verifiers and three ledger nodes.

## Churn, tampering, faults and changes at once

Two workers each put a port on one of two servers, started its guest, stopped it and deleted the row, using the same names again. Half did not `port wait`. Each guest sent 30 honest packets, and suffered one drop, one change, one reroute and one injection.

Every 2 to 4 s came a fault: a tap was paused, killed, reloaded, given an empty disk, or paused through 3,000 changes of a link; a verifier was drained or killed; or group 0's leader was killed.
Every 3 to 7 s came a new key, a permission, or an instance more or less.

| Runs of 60 s | Deeds | Told with their kind and ports | In a time marked unknown | Other |
|---|---|---|---|---|
| 3, with churn alone | 952 | 952 | 0 | 0 |
| 6, with all | 1,692 | 1,616 | 73 | 3 |

Those three were injections, in a run that also told injections without their addresses. The two were not matched one by one. Some reroutes were told only as a `drop` or an `inject`, in runs where a tap was down.
The findings that fitted no deed's kind were read, up to six a run, and none was of honest traffic.

## Single cases

| Tried | Result |
|---|---|
| A restore: with the backup's rows, with later ones, and with a tap's disk lost too | [N4600](bugs/N4600-restore-loses-ports.md) |
| A stranger with a port's name and nearly its address | [N4601](bugs/N4601-port-takes-a-stranger.md) |
| A rename under a paused tap, or before a second `put`; a move to another namespace; a guest's new address and a lost disk | [N4602](bugs/N4602-live-port-reads-absent.md) |
| A rename while the tap was down | [N4606](bugs/N4606-port-changes-before-it-is-seen.md) |
| One interface for two tenants | [N4603](bugs/N4603-point-and-port-share-an-interface.md). One may still have its `rx` and the other its `tx`, as with two points. |
| `--if-version` that is right, stale, empty, `0` or no number | Held |
| Ports named `..` or `é`, a missing set, a negative wait | Held |
| `port delete` with the wrong server | It said "deleted". It now says what is true after any repeat: that this server has no such port. |
| Settings that drop a set which still has rows | Accepted, as the removal of a point is. `port list` calls each `blind`, but `status` does not know. |

## The author's doubts

- **A `tap_blind` of no packets, in 2 of 32 runs.** It came once in 10 runs here, at the witness, for 0.1 s as the cluster started and before any guest. With no ports and no traffic it came in 1 of 50 starts, and in 2 of 50 of ee3e5331. So ports do not cause it. What does was not traced.
- **A guest that starts against a failed `put` reads `inject`.** Left. That tap has never been told of the guest, and to doubt every chain whose tap is cut off would hide real injections.
- **A name alone may leak.** It does: [N4605](bugs/N4605-name-alone-may-still-leak.md).
- **`status` does not give the `tc` command.** Left. It points to `/healthz`, and by reading, `chain check` and `port list` print the same cause.

Not tried: a real hypervisor, a card, a two-way chain, `reserved` under faults, one guest with rows on two servers at once, and a restore in the midst of churn.
