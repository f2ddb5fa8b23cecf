# One cause is one incident

**Problem.** In the pilot (not our run), one mistake raised 33 incidents in 5 s, some with seven readings, and a soak of honest traffic raised five. An incident was a run of consecutive tampered blocks of one flow.
So their number followed the traffic's flows and luck, and not the trouble.

## What a cause is

| Option | |
|---|---|
| All trouble on a chain | One page, but a bypass that begins during acknowledged congestion pages nobody. |
| One kind of deed on a chain | Drops aimed at one hop still hide in congestion at another. |
| Also join a finding to any incident that one of its other readings fits | Fewer incidents, but `modify or drop` would vanish into the drops. |
| **One kind at one place, until it has paused for 30 s** | Chosen. A mistake that harms in two ways, such as drops and a bypass, makes two. |

A drop's incident keeps its worst rate. On a link that always loses a little, one bad second would thus have left it a `warning` for good, and an acknowledgement would have hidden the next.
So ordinary loss does not prolong an incident of heavy loss, and begins its own.

We first summed places beyond 32 under one name, as flows were. That was needless: a chain has few places, and the cap on open incidents already bounds its head.

Appends that earlier releases logged have no stamp, and still make an incident for each flow, since a replay must give the same positions.

## Severity

It is worked out when an incident is read, so old incidents have one too. The incidents that honest traffic raises stay, since promise 4 wants every excused block told. They are `info`.
Unknown contents become a `warning` after 10 s, which a tap's restart does not reach. Short gaps that recur within 30 s do reach it.

## Acknowledging

The note is stored in the incident's own row, so it is backed up and erased with it. In group 0 it would have needed a retention of its own. The row does not move to the feed's end:
periods go by when an incident took its position, and last month's incident would have turned up in the last hour's.
