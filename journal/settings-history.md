# Where a chain's old changes of settings lie

A verdict is only as strict as its chain's settings, so their history is evidence. It lay in the chain's record, which group 0 and every gateway hold in memory, and which is sent whole at each change.
So it was cut at 64 entries, and [a provider could flush it](bugs/P4-changes-erase-a-permission.md).

| Option | Outcome |
|---|---|
| Keep all in the record, and expire by age | Each change would save and send all earlier ones: 10,000 changes of 60 bytes make each sync 600 KB. Not built. |
| Copy every change to the tenant's trail | A trial did. The trail is cut at 100,000 entries, incidents and reports stay short, and the flood buries the tenant's own entries. |
| Have verifiers write changes to the chain's list | A change with no verifier up would wait, and cursors have revisions. Not built. |
| **Keep 64 in the record, and move older ones to rows of group 0's store** | Chosen. Memory and syncs are bounded as before, and a read that the records can answer costs nothing more. |

Rows are keyed by chain and revision. One order for all chains would be one scan, but a quiet tenant would page through every other's changes. A read takes a bounded number of rows from each chain, and says how far it is whole.
If group 0 does not answer, the feed gives no change and its cursor stays.

The state machine reads no rows, so a record notes how far the archive had got at one time, and a later change erases that much once the time for history has passed. A row so stays for once to twice that time, or until its chain is freed.
Age is on the certificate clock, since a command's own date is a gateway's, and a wrong one would erase everything. With no retention time nothing is erased, as for incidents.

Each change has the permissions from before it, so the first one since a month began gives that month's. Noting only changes of permissions would be smaller, but a report would have to search all later ones.
A report is limited to 1 MB. Harmless changes may take half of the room for changes, so they cannot crowd out a permission, and it says when some are not listed.
