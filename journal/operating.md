# Running it as an operator would

## The problem

The alert rules had only been tested on invented series, the systemd units had never run, and nothing checked that a
release's stored data still opened. Each had passed review by reading. Running them found the faults below.

## Alerts

In a 300 s run of `faults --alerts`, 4 of 11 rules fired. Its faults last 1 to 3 s, and most rules wait 15 s or more.

| Option | Why it lost or won |
|---|---|
| Shorten the rules' waits for the test | It would test other rules than those shipped. |
| Record real scrapes and replay them to `promtool` | Fast, but the recording goes stale when a metric changes. |
| Hold each fault until its alert fires (`faults --drill`) | Chosen. It takes 11 minutes, so CI keeps the `promtool` test. The promise checks stay on, which also tries them on long faults. |

The drill asks Prometheus for its list of rules, so a rule without a fault fails it. An alert counts only if it was
quiet before its fault.

On four shared cores, `make drill` raised all 12 rules and none in the healthy time, and all cleared; 25,815 blocks had
no violation. Its first run failed. Compilers on the same cores kept `CoverageLow` firing, the full disk below kept
`NodeRestarting` firing, and a 14 s freeze of the whole machine made the checker count 20 wrong verdicts, all on packets
that were then inside the lab's links.

**`Tampering` was the wrong rule.** It fired when 5% of a verifier's blocks were tampered. One altered packet never
reaches that, while the reference loss of 1 in 100,000 does once blocks hold about 5,000 packets, as under the `chain`
policy. Verifiers now count packets by kind of finding. Anything but a drop fires at once, and drops fire above 0.1%.

**A disk with no byte free aborted the ledger at every start.** The first guess was the write-ahead log, and the first
plan a reserve of free space. The backtrace showed RocksDB's text log: Debian builds 7.8 with assertions, and one fails
on the line after a line that could not be written. The store's own test had missed it, as reopening deleted an old log
and so freed a page. RocksDB now logs through the node. `status` had shown such a node as up and catching up.

**A disk that filled could still abort a ledger, once.** A later drill passed, but its supervisor noted a SIGABRT. Twelve
fills of a live cluster's disk did not repeat it. RocksDB's `FlushWAL` lets go of its log's lock before it records a failure,
and a write from the other thread then meets the same assertion. A test that writes while another thread syncs hit that at once. Writes
and flushes now share a lock of ours, and the `fsync` stays outside it.

`StoreFailed` was said to cover a broken disk too. It cannot, since the node exits.

## The units

| Option | Why it lost or won |
|---|---|
| `systemd-analyze verify`, and the unit's command as its user | Shows nothing of the sandbox, restarts, boot or removal. |
| A container | Needs an engine, or control groups that a build machine may not give. |
| A minimal Debian under QEMU's software emulation (`make test-package`) | Chosen. It also proves the package's dependencies, and can lose its power. Emulation is so jittery that the chain needs a `max_delay` of 20 ms, so it shows nothing about speed or coverage. |

| Fault | Found by |
|---|---|
| `sudo chainwitness init` wrote a new node's certificate as root, and its unit could never start. | Suspected from reading, then seen there |
| `up` exited if any one node could not start, so a ledger's broken disk kept the taps on its machine down. | Reading |
| `chainwitness.service` had systemd's default limit of five starts in 10 s, and waited a whole second between them. | Reading |
| The packaged lab looked for the alert rules in the checkout that built it. | Reading |
| A first `up` on a port in use made the cluster anyway, and then refused `--first-port`. | Following the manual |

For the first, a recursive `chown` by root would also have mended folders that were already wrong. But root would then
walk a tree that the service can change under it, so `init` acts as the folder's owner instead.

## Released data

Building the old release in each test run would take minutes and need its history. A 330 KB archive of a crashed
cluster, with that release's own answers, takes 12 s to check. It holds about 4,800 verdicts, a removed chain and
tenant, a rotated key, and a tagged capture. New fields in an answer pass; a changed or missing one does not. A ledger's
address is its identity, so the test always runs on 127.83.0.1, under a lock.

Outside the tests, the 13 nodes of a 0.1.0 cluster were replaced one at a time under `chainwitness-lab path --check`, in
the changelog's order. No verdict was wrong. Of 61 tamperings, 59 were reported and 2 were in blocks of unknown contents.

A second archive holds what commit 6809cc1 wrote, since checkpoints, ledger rows and manifests had all changed format. The same
rolling replacement from that commit, at 2,000 packets/s, gave no wrong verdict and left readers behind for 1.8 s at most. Of 49
tamperings, 46 were reported, 2 were of unknown contents, and a modification beside a witness's restart was told as a drop.

A review then tried a wrong order, as an upgrade host by host would give: three of five ledger nodes, then the tagger and the exit. Old
replicas of group 0 passed over the command that notes a tap's start, and new ones gave it a revision. They stayed at 20 and 25 after all
were upgraded, and a gateway that had heard 25 could not use a leader at 20. A start now takes no revision. Group 0 still passes over
a command that it does not know, where a group of verdicts stops, so any new command must be as harmless to miss, or wait for all replicas.

## As a new user

We went through the tenant's and the operator's tasks on a running cluster with only the manual, and built on a Debian 12
made by `debootstrap --variant=minbase`, as a user with `sudo`, `git` and `make`. There `make demo` passed from a `file://`
URL, in 31 CPU-minutes, and so did the installed package's demo with the checkout moved away.

| What got in the way | Mended by |
|---|---|
| Chains and tenants could be added from a file, but removed only one by one, and a repeat was an error. | `remove --file`: 10,000 chains in 1.6 s. It is a command of group 0, since a loop in the client costs a commit for each. Chains and tenants are two commands, since a tenant's name never comes back. |
| `incidents --follow` gave no cursor, so a pager's script could not resume. | `--cursor-file`. A cursor on each line lost: the feed's place is known only for a whole page. |
| `observe --verdict tampered` printed an incident when its flow's next verdict came, or at the end. The last line was often the oldest. | Lines wait behind an open incident, up to 100,000. |
| The page lists 200 chains, so a larger tenant's could look clean. | It names the tampered ones, from the feed. |
| A tampered block's plot showed its MAC matching, with no word of why. | A note |

Of 88 respellings of a settings or chain file (CRLF, a byte-order mark, other scripts, quoted numbers), none was misread. Each
refusal named its cause. A chain file that is empty is accepted, since `chain list --toml` of an empty cluster is one.

Times in ms, on shared cores; the median of three for HTTP, and one run for commands:

| | 0.1 million verdicts, 1,000 chains | 1 million, 10,000 chains |
|---|---|---|
| `verdicts?last=20`, also by `verdict` or `flow`; `connection` | 1 to 7 | 2 to 14 |
| `/v1/chains`; `verdicts?limit=10000` | 18; 15 | 31; 23 |
| `/v1/incidents?last=20` | 9 | 35 |
| `verdicts?last=20` by an `ip` or `port` that matches nothing | 7 | 56 to 87 |
| Operator's `status`, `chains`, `tenants` | 1 to 7 | 3 to 5 |
| `observe` | 28 | 22 |
| `observe --all` | 1,700 | 19,900 |

Two gaps stay. A filter on part of a connection takes time in proportion to the list. `observe --all` spends most of its
19 µs a verdict on building and freeing JSON trees, which only a second JSON library would cure.

## Lint

clang-tidy took 70 CPU-minutes, most of it in library headers.

| Option | Why it lost or won |
|---|---|
| Join each folder's files into one | The analyser reads only the main file, so it would check less. |
| Only the files changed since a commit | Misses the other users of a changed header. Kept as `SINCE`, for quick looks. |
| Remember passes by a hash of all the input | Chosen. Hashing the whole tree's input takes 13 CPU-seconds. A first run costs what it did. |

Debian's ESLint 6 cannot parse private fields or `?.`, and Debian's Babel parser for it lacks a module, so ESLint still
comes from npm.
