# Trying upgrades, joins and the archive

A tester (a model), who wrote none of them, followed the manual's steps and then mixed them with faults. The new release was always the rehearsal, `build/next/chainwitness`. The machine's load average was 35 to 135 throughout, so no figure here measures speed or coverage.

No wrong verdict was found. Four bugs were, and are fixed: [N6450](bugs/N6450-a-slow-reload-is-a-restart.md), [N6451](bugs/N6451-an-old-release-joins-in-vain.md), [N6452](bugs/N6452-a-misplaced-token-unseats-a-server.md) and [N6453](bugs/N6453-rolling-back-after-a-restore-forgets-chains.md).

## Two set-ups

**Machines in namespaces** (`tests/bugs/kernel/machines.py`). Three keep the verdicts, two watch a two-way NAT chain in the kernel, and two more can join. Each has its own program and `up`. A copy and `USR2` stand for `apt` and `systemctl`.
The sender does 50 deeds a second, of eight kinds and places, each on its own connection. Each must be told once, or lie in a time of unknown contents, and nothing else may be accused.

**An emulated Debian 12**, with real `apt` and systemd, on Linux 6.1. Its server joins by token, and watches one chain with counted drops. Only that server runs under systemd.

Only the scripts that show the bugs were kept.

## The steps

| Followed | Where | Deeds told | Gaps |
|---|---|---|---|
| Join, upgrade six machines, roll three back, upgrade, finish, try to roll back | Namespaces | 3,358 of 3,358 | None |
| Join, upgrade and roll back with the package | Debian | 126 of 126 | Only the chain's start |
| Install the archive, join, upgrade, roll back, upgrade, finish, try to roll back | Debian | 144 of 144 | Only the chain's start |

What the pages lacked, and now say:

- The archive's steps left no `chainwitness` on the path, and stopped before the start. The runbook did not name the archive. The new link was tried only outside the emulated machine.
- `systemctl reload` exits 0 even when the reload is refused.
- The release is also needed where commands are run, since the old one cannot restore a later backup, and in the image for new servers.
- `status` says that the finish can be run even while it is `STUCK`, and counts a silent node as what it last ran. So step 4 now asks for `healthy`.
- "Restore the backup" did not say with which release. With the old one, every tap finds its settings unreadable.

## Faults around the finish

| Tried | Deeds | In gaps |
|---|---|---|
| The witness's server is cut off, rolled back, misses the finish, and is upgraded again | 2,428 | 0 |
| The tagger's is cut off through the finish, a new key and a reload | 1,725 | 0 |
| A ledger machine is stopped and rolled back before the finish; old servers join before and after it | 1,879 | 0 |
| New keys just before and after the finish, with reloads between | 444 | 0 |
| The chain is removed while its witness has not heard of the finish | 635 | 0 |
| The finish, a new key, allowing `reject`, a killed ledger machine and reloads at once | 595 | 52, around the two changes of `reject`, which the manual says have that cost |
| Four restores after the finish: the earlier backup with either release, the later one, and the earlier one followed by a roll-back | 8,295 | 2,383, while the restores and N6453 lasted |
| Three random runs of 130 s: 68 rounds of reloads and roll-backs, with cuts, kills, pauses and new keys, and a finish | 20,170 | 0 |
| Three more, of 76 rounds, which also change `max_delay`, `flows` and `carries` | 22,062 | 0 |
| A release whose taps die at once is rolled back after 15 s; then a second reload comes during a slow one | 2,466 | 0 |

Every other deed was told once. Two runs had about 20 s of only `intact` blocks while a tap was cut off. In one the tap lacked the new key, as the manual says. In the other the tagger had just been reloaded, and read `timing_noise` until it was in touch again. We guess that it needs its verifier's reports to lengthen its holds, and did not check.

## Timing undone

A relay held each packet until 30 ms after it was sent, for 9 s at a time. A reload, two reloads, a new key, both, or the finish came 0 to 1.3 s into each spell, or just before it. That was done 9 times to a lone chain, and 9 times to a carrier with a guest.
No block in a spell was clean, except in its last 1.2 s, whose MACs may rightly be carried after it. All 100 altered packets were told. With honest timing the same events left most blocks clean, so the relay could carry a MAC.

## Tokens

Eight joins raced for one token, four times: alone, in a reload of two ledger machines, as all three were killed, and against an expulsion. Exactly one won each time. Thirty servers joined, ten at once.
Used, expired, replaced, edited and cut tokens were refused with the cause.

A token works on any machine, and `status` shows nodes as up at an address that they do not have. We left that, since a host may be behind a NAT.

We also moved a running witness, by token, to a machine that lacks its interfaces. The chain then read "drop, modify or reroute" at the function, and the script counted 522 wrong answers. By the settings they are true: a missing interface is idle, and no packet passed the witness that was named.

## The reload that gave up

The suspects were five time limits and a false sign of sleep. Running the archive's test at the lowest priority showed nothing, since Linux shares cores out by session first. Twenty busy loops in the test's own session, on one core, showed it at once.

| Busy loops | Before | After |
|---|---|---|
| 20 | One tap of three handed over | All, the last 8 s after it began to run |
| 60 | Not run | All, after 24 s |

In the emulated machine the tagger came 4 to 18 s after the exit, so the old limit would have cost most of those reloads their logs too.

| Option | |
|---|---|
| No limit at all | A hung tap would keep `up` from ever reloading or stopping. |
| A long limit for every step | A tap that waits for its predecessor forwards no inline chain meanwhile. So that wait stays at 10 s, as does the wait for the old process to free its ports. |
| **A minute for the old process, which has nothing else to do** | Chosen. `up` obeys no signal meanwhile. |

The strict test then passed 20 runs of 20, five at a time on three cores, at load averages of 98 to 134. Eight busy loops shared those cores for most of that. The two new scripts passed 20 runs each meanwhile.

## Not tried

- Two releases that really differ, in version or in more than the rehearsal changes. More than two chains, one group of verdicts or three replicas.
- Inline taps under a rollout, ports and instances, units of one node, and a full disk or a wrong clock during any of it.
- A ledger machine under systemd, a real second distribution, SELinux, and sign-in from the archive.
- A tampered packet in the very round whose share is handed over, other than by chance.
