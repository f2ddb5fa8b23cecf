# Three outside testers on 0.7.0

Three models that wrote none of the code each had 50 minutes and four cores of a heavily loaded machine. They had the brief, the promises and the known bugs. The reports and all runs are theirs.
They found 20 new bugs in 144d76e4, and two in the first fixes after it. Each has its entry in [bugs/](bugs/), and N8006 is N8041.

## The core at 144d76e4: a fault and a change of settings at once

The unchanged programs ran as separate processes, with taps in the kernel, on four cores of a machine whose load was 20 to 230. So no figure of lateness here is a measure, except against its control.
Every cause is from reading. None was proved with a patched build. All scripts fit `tests/bugs/history`, and pass flake8.

| Id | Class | Takes | What goes wrong | Showed; control passed |
|---|---|---|---|---|
| N8001 | CLEAN | fault | A new path that leaves out an idle tap (a dead function, a standby) hides every drop back to the start of a verifier's outage: 99 of 99. | 4/4; 3/3 |
| N8004 | CLEAN | plain | With 40 instances that change once or twice a second, about 10 s of deeds at a time get no finding, with a false `tagger_restarted`. | 3/7 (2/2 alone), and 4/4 for its forerunner; 3/3 |
| N8000 | CLEAN | fault | A key, a new path and another key, while the verifier is away, hide up to 6 s of deeds on all hops. | 3/3; 2/2 |
| N8003 | CLEAN | fault | A dead tagger that is taken away at once keeps its last findings and gets no closing record, until the verifier restarts. The chain reads current. | 4/4; 2/2 |
| N8002 | WRONG | plain | A new path calls all the idle time before it unwatched: coverage 0.26 for 0.95. | 3/3; 2/2 |
| N8005 | LATE | plain | Two changes of instances a second put a chain 16 to 18 s behind. | 3/3; 2/2 |
| N8006 | OTHER | plain | The 129th change with no pause of 6 s is refused, though the verifier has passed them. The same bug as N8041. | 2/2; 1/1 |

The causes of N8003, N8004 and N8005 are the least sure. N8004's script shows by chance, and wants cores of its own.

### What held

In no run that we read did a harmed packet's block read clean, or a packet that followed its chain's settings get a finding.

- **22 random runs of 30 to 45 s** (`core-tools/fz.py`), on 2 to 8 chains of 30 to 10,000 packets/s. They had up to 100% dropped, altered, copied or rerouted, slow hops, NAT, `may_drop`, copies and `flows = "connection"`.
  Verifiers and ledgers were killed, paused, cut off and drained, and taps stalled, killed and reloaded, beside new keys, permissions, paths, instances and removals.
  No block number was repeated or skipped. Where no tagger died and no chain was removed, the blocks held exactly the packets sent. Untold deeds were N8000's, or lay beside a tap's death, a join (N4664) or a new path.
  In four of these runs a mistake of ours kept some nodes from restarting, and one of those gave nothing.
- **10 random runs of 50 s with rewiring** (`fz2.py`): functions put in, taken out and swapped, and taps replaced, under outages. They led to N8000 and N8001. Other untold deeds fitted N4664 and W3, where we read them.
- **One run of `hunt/history/checker`** with long outages, paths, instances, keys, removals and reloads: 167,990 packets and 74 events, with no objection.
- **14 kinds of change inside a 20 s outage** (killed, paused, cut off; 42 chains): nothing untold beyond the stated limits.
- **A tap dead or restarted, with 7 to 9 kinds of change** (6 runs, 48 chains): far hops' deeds were all told, but for N8003.
- **Injections by a `may_drop` function** across 12 kinds of change and 4 kinds of fault (48 chains): all told.
- **A tagger leaving and rejoining** on a small chain (56 chains): all told.

Once both verifiers vanished while paused, just as our shell ended. That is probably SIGHUP, as the earlier tester met. The same seed in its own session did not repeat it.

### Leads that we had no time for

- Findings lose their connections' names after about 27 s of changing instances (3 to 18 a run, 5 runs). A saved clock error that grows with each replay would explain that and N8005.
- Why N8004's first stretch nearly always begins about 30 s after the first change.
- While one of several taggers is dead and still listed, 10 to 13 of 50 proven findings on other hops stay untold, and the chain reads current (beside U32).
- N8000 wherever a core starts anew within 33 s of a key: a count, a skip, `upgrade finish`.
- N8001 for a tap that stays with other points, and for an idle mirror.
- A paused active instance beside an idle standby loses its whole backlog's deeds, up to 10 s before the pause. W3 allows it, and promise 4 does not seem to.
- Not tried: inline taps, clock steps, small `memory_mib`, old or empty disks, and partial cuts of ledgers. Only the one run of the earlier checker compared what readers were shown with what was saved.

## Clients and connectors, at 144d76e4

All on the unchanged programs, on cores 4-7 of a machine whose load was 35 to 50. Causes are from reading. Each find has `ID.md` and `ID_name.py` here.
N8022's script is for `tests/bugs/clients`; the others are for main's `tests/bugs/core`, which needs `build/pump`. All pass flake8. Counts include earlier forms of a script only where its note says so.

| Id | Class | Takes | What goes wrong | Showed | Control passed |
|---|---|---|---|---|---|
| N8020 | WRONG | fault | A dead function with a selector, or that sees only the way forward, raises no blackout while one packet a second goes past it. | 7 of 7 | 4 of 4 |
| N8028 | WRONG | plain | The manual's healthy TLS proxy raises a critical blackout once DNS pauses for 5 s. One of its two causes is not traced. | 8 of 8 | 4 of 4 |
| N8021 | WRONG | fault | After a scan, the blackout names the healthy firewall, and never the dead IPS behind it. | 7 of 7 | 3 of 3 |
| N8023 | WRONG | fault | A paused tagger's return moves `latest.tampering` back by the whole outage, splits incidents, and empties the loss rate. | 4 of 4 | 4 of 4 |
| N8026 | WRONG | fault | The same return leaves no blackout possible until a packet passes again. | 4 of 4 | 3 of 3 |
| N8024 | WRONG | fault | `export --until DURATION` is VALID and complete, but lacks that tagger's blocks. | 5 of 5 | 3 of 3 |
| N8027 | WRONG | fault | While one of two taggers is dead, a dead firewall on a chain of 10 packets/s raises no blackout. | 6 of 6 | 3 of 3 |
| N8025 | WRONG | rare | `/connection` skips verdicts on later pages if a connection has over four flows at once. | 5 of 5 | 3 of 3 |
| N8022 | OTHER | plain | A stream of several heavily harmed chains is cut, with no error, while its client reads. | 4 of 4 | 2 of 2 |
| N8029 | OTHER | fault | A link that drops all of a busy chain's packets for 20 s is only `info`. It keeps the letter of the documented rule. | 5 of 5 | 3 of 3 |

**Two shared causes.** N8020, N8021, N8027 and N8028: a blackout is kept for the chain, and not for the function. N8023 and N8026: the ledger takes an old date for a step of the clock.
That is the code of V702, V703 and V707, but here every clock is right, so their proposed fix of bringing the taggers' dates to one clock would leave these.

### What held

- **Clients against the full list,** 4 runs of 40 to 50 s at 2,000 to 12,000 packets/s, with 30% harmed half of the time, random kills and pauses of any node, and new keys and permissions during them.
  Four followers, about 16 filters paged both ways, `/connection`, `/flows`, the export, hours, totals, incidents' sums and ranges, the incident follower, a webhook, `observe`'s text and a sample against the schema agreed.
  One difference is documented: a search also finds `mixed` blocks. The same five-tuple in two VLANs always mixes, which the stated odds of 2^-32 do not say.
- **Signing in,** 1 run against a mock provider: 13 sets of claims, scopes on both gateways, keys made by a session, `sign-in set` during a sign-in, a removal with a gateway paused, and restarts.
- **Capture files under heavy harm,** about 240 random cases (2 to 100% dropped, altered, injected, replayed or rerouted; 0 to 2 functions; shifted clocks; half without `--entry`). No harmed block was vouched for, and none lacked a verdict.
  With `--entry`, cases of one kind were counted exactly, but for three with nearly every packet doubled, which are `not judged` as documented.
- **Exports by date** beside a returning tagger's backlog, 4 runs (plain, a new key, a killed verifier, a second pause), about 70 exports each: none was called complete too early.
- **5,000 tampered chains,** 1 run: listings and a cursor file had every chain, and an acknowledgement worked. The cluster was behind, and said so.
- **Retention of 6 s** with paused followers and a killed gateway, 1 run: no gap, and exports said `INCOMPLETE`.
- **Blackouts** were raised beside keepalives, retries, broadcasts, `nat`, `normalize` and four new keys, in 1 run each.

### Leads

- A dead firewall on a chain that is only counted raised no blackout, only `tap_blind` warnings (2 runs, no control).
- A flooded multicast frame a second (`misaddressed`) hid a blackout (1 run).
- By the code, a search by address or connection shows no stray of unwatched time, so a connection's unlogged packets leave no sign there.
- `incidents --last` refuses over 1,000, though its code pages back and `observe` has no such limit.
- Not run: syslog, Prometheus' alerts, monthly reports, cuts of the network, and more than six servers.

A paused tagger that stayed down in five early runs was my harness, as far as I can tell: it happened only when the script outlived the shell that had started it, and in none of the runs that were waited for.

## The operator's tools: 144d76e4 (0.7.0), and the upgrade to cd1149e5 (0.8.0)

All runs were of the unchanged programs, as separate processes, on cores 8-11 of a busy machine. Causes were read, and none was proved by a patch.

| Id | Class | What goes wrong | Showed; control passed |
|---|---|---|---|
| N8040 | CLEAN | A tap that is paused for 3 s, or slowly reloaded, while a verifier replays a former path loses that path's whole backlog: 0 of 2,800 drops told. | 5 of 5; 3 of 3 |
| N8042 | CLEAN | An instance that is taken away within 3 s of its listing hides up to 3 s of the next link's injections, at 200 a second. No fault. | 3 of 3; 2 of 2 |
| N8044 | OTHER | 0.8.0's gateway refuses every `chain apply` and `tenant add` of 0.7.0's command line. | 2 of 2; 2 of 2 |
| N8043 | OTHER | 0.8.0's `server invite` is refused by a 0.7.0 gateway. | 2 of 2; 2 of 2 |
| N8041 | OTHER | A chain that changes every 2 s or faster is refused its 129th change, though its verifier is current. | 3 of 3; 2 of 2 |

N8040 to N8042 also showed on cd1149e5, once each. N8043 and N8044 are its regressions; their scripts need `CHAINWITNESS_PREVIOUS`, and so have no `# Open:` line.

### The rig

Its rig, which is not in this repository, runs 17 nodes on 11 "machines", with two kernel chains under all four deeds.
Each deed's port names its quarter second, so the checker matches each to a finding, and also counts packets and block numbers. It takes a sequel for told (U16), and excuses 1.2 s before and 3.6 s after a new path.
In runs with a new path it also passes over findings that have `or` and a connection, which is too wide.

### What held

- **0.7.0 to 0.8.0, back, again and the finish:** 4 runs, about 62,000 deeds, all told, and each packet in one block. They had a NAT's permissions, standby instances, or new keys and drains.
- **Upgrade and finish with faults:** 5 runs with kills and pauses of verifiers and ledger nodes, drains, backups, changes, certificates of 30 s, or a finish while all verifiers were paused. All deeds were told. In a sixth, which was counted after the finish, 28 of 86,932 drops were not; that was not traced, and may be Q18.
- **The way back by a restore,** and a restore by 0.7.0 of a backup that 0.8.0 took before the finish: 1 run each. Healthy, with the earlier verdicts unchanged.
- **Mixed replicas:** hours and incidents were the same with each ledger node stopped in turn, twice (1 run).
- **0.7.0:** about 15 runs of new keys, permissions, drains, expulsions, double reloads and a new authority, with and without kills and pauses. No deed was untold. Second keys 32 to 38 s after a first: 4 runs.
- **900,000 verdicts** (100 MB): backup 6.4 s, replacing a ledger node 3.9 s, erased within 10 s, with the other tenant never behind (1 run).
- **cd1149e5's invitations:** after a removal, a typing error, a node's move and a restore, 1 run each.

### Leads

- **One false accusation, not reproduced.** On honest traffic, `tampered` strays counted 7 packets. The run was an upgrade with moves of taggers, witnesses and exits, drains and kills, and a function with `nat`. By the checker's silence the findings had `or` and a connection.
  Its verdicts were not kept, and 11 more upgrades like it and 5 runs on 0.7.0 had none.
- With an idle standby and two losses a second (Q46), `status` was not `healthy` within 15 s at step after step of an upgrade, so the runbook's step 3 cannot be followed.
- Under heavy loss, a reload or a change of instances starts U16's sequels too, with no move: for about 30 s most injections and changes read `packets: 0`.
- A function with `nat`, `normalize` and `may_drop` is up to 4 s behind under 100 injections a second on the next link. The cores were busy.
- Counts in 16 MiB told 93% of 116,000 drops, with or without an operator's command (4 runs; 83% with a new path).
- A tagger that moves to a server which is being reloaded lost its log once ("the cluster has yet to say whose interface in1 is").
- N8040 with no fault, when one `chain apply` changes hundreds of chains.
- Not tried: inline chains across the real upgrade, many servers, V601's fix, and ports.
