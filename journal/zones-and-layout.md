# Zones, the layout, and who judges silence

Figures marked "study" are from an earlier measurement of release 0.4.0, and not our runs. Ours are in [crowd.md](crowd.md).

## Zones

Replicas avoided only a shared host, so three of five could be in one zone. Now set-up and the controller rank a node by one function, `crowding`: first the
replicas by which its zone would pass a minority, then its fellows on its host, then load.

- Counting every fellow in the zone was rejected: a small fourth zone would get a replica of every group, for no gain against one lost zone.
- Hosts before zones was rejected: zones of 1, 1 and 3 hosts would get 1, 1 and 3 replicas even if the first host had two nodes.
- Nodes with no zone do not form one. Otherwise the first node to be given a zone would draw a replica of every group.
- Standbys need no rule. An heir is the first spare that is heard from, and a lost zone's are not. What matters is that two zones have spares, so `status` checks that.
- A zone is not in the certificate. Only a ledger node's zone decides anything, and those are trusted.

## The layout

- **Groups** were one for each ledger node, and are never split. Now there is also one for each 60 servers, which is 100 for 6,000. In the study 50 groups cost
  12% more than 6, and a killed leader cost 0.7 s with 600 servers in its group and over 15 s with 3,000.
- **Group 0** weighed one replica for each 4,000 nodes, or 7 at the target. With 100 groups on 21 nodes each has 24 others, so that gave it no node of its own.
  It now outweighs all verdict groups together from 4,000 nodes on. A flag on nodes was rejected: a dead member would have no heir unless the operator had flagged one.
- **Leaders** follow a plan that each ledger node derives from the members alone, so it needs no command or stored state. A node acts only when it leads two
  more than its share, so a small cluster sees no needless election.

## Spares

Since a chain's key stopped going to other edge servers, a cluster with no spare had no failover, and nothing said so. Refusing such a file would break upgrades,
so reading it now adds a spare beside each ledger node. Those are left out of the first state, and register when they run, so an operator who starts nodes one by one
by name sees no node down that they never wrote. `status` warns until one runs. The warning leaves `health` alone, since scripts wait for `healthy`.

## Silence

The controller waited 10 ms for each suspect, since one slow replica of group 0 silences hundreds. A lost tenth of 6,000 took 7.2 s (study), and of 25,000 would take 25.

The study proposed moving heartbeats to the verdict leaders altogether. That also moves load reports, complaints and closing chains, and leaves a verifier with no chain
unheard. We took the smaller step: while any verifier is overdue, the controller asks its verdict leader, which hears it on another connection. Two witnesses that
agree end the wait at 2.5 s however many are silent. A leader that still hears it keeps its chains in place, which is what a cold start needs. It costs nothing while all is well.
A leader counts only the time for which it has listened, and accuses nobody if it misses more servers than it hears.

This does not lighten group 0, which the study puts at 0.9 cores for 25,000 servers.
