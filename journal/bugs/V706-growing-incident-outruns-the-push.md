# V706: Among 10,000 quiet chains, tampering that goes on reaches the provider's pager late: the slowest of 20 incidents took 25 to 60 s

Status: open
Class: LATE

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** A single deed takes under 4 s.
It showed in 3 of 3 runs, and its control passed 2 of 2.

**V706** (P1, P8). An incident that grows moves to the end of the feed. `TenantApi::read_news` reads 100 rows at a time, of every severity, and a read seeks in every chain: 0.15 s with 10,000.
So it reads about 700 rows a second while about 3,300 move, and meets a growing incident only by chance. The control proves that the growth is the cause, and not the load. `push list` says `ok`. The four cores were nearly full, in the control too. Looking ahead does not help, since it needs a slow receiver and reads the same pages.
With 7,000 chains, one such destination also took the ledger node from 12% of a core to 87%, with nothing to deliver. With 4,000 chains at a packet a second, all came within 2 s.
*Fix:* give the destination's severity to the ledger as a filter, skip chains by `latest`, and keep critical incidents in an index of their own. *Elsewhere:* a tenant's destination with that many chains.

**Test.** None in this repository fails for it yet.
