# What a typical server still costs

**The problem.** A typical server should cost 0.05 cores and hold 1.5% of its packets. On a quiet machine it costs 0.127 and holds 4.4%, and a busy one holds 34% against 0.1%. Those are another developer's runs (a model's, like ours).
This entry says where that goes, and what we would change. [Holding less](holding-less.md) and [stolen time](stolen-time.md) have what was later done about the holds. **None of the changes was built then:** speed work waited for the bugs, and too little time was left to test them.

Our real runs are single ones on three cores of a shared machine, of `bench cluster --attach kernel --rate 16800 --chains 27 --servers 4 --ledgers 1 --replicas 1`. They are of 27175e74, with a trace added for the holds.

## The cores

| For one server | Cores | Wake-ups/s |
|---|---|---|
| Kernel programs | 0.067 | |
| The taps' pulls, which also read the rings | 0.039 | 103 |
| The taps' data threads | 0.012 | 122 |
| Audit | 0.004 | 9 |
| Verifier | 0.038 | 179 |

The profile of the taps and the verifier is flat. The kernel has 35% of it, of which switching tasks is 11% and sending 9%. OpenSSL has 8%, and the allocator 5%. No function of ours has over 2% by itself.
So the cost follows the 410 wake-ups, against a floor of about 100. Dropping TLS for a tap on the same server would save under 8% of these threads, and only 2 of a verifier's 22 taps are local in a fleet.

**0.05 is out of reach of these threads alone.** On the quiet machine the kernel programs take 0.042 by themselves. Halving all the rest would leave 0.085.

| Step, not built | Why it should gain |
|---|---|
| Poll between sweeps only once the oldest closed round is about 0.3 s old, and again only if that decides nothing | Today a chain polls every 80 ms once a block is 750 ms old, even before its round has closed. A beat is three sweeps, so the sweeps should fall into step with it. [A cruder rule](cheap-idle-taps.md#fewer-polls-built-and-taken-back) saved 0.02 cores. |
| Poll every 80 ms only from 20,000 packets/s, not 2,000 | One such chain keeps its verifier polling all the time. |
| Let the tagger sleep from the end of a MAC to the next fold | It looks every 20 ms, but sends for only 0.3 s of 0.72. We estimate 0.002 cores. |

## The holds

**We guessed wrongly that a noisy server's guests are disbanded most of the time.** We had the taggers count that, in a change that was not kept. These are simulated, by `bench neighbours --servers 40 --max-chain-rate 3000 --simulated-seconds 20`.

| Jitter, µs | Held | Held a second | Beats disbanded | Timely coverage |
|---|---|---|---|---|
| 50 | 2.8% | 41 | 0 | 100% |
| 200 | 3.7% | 55 | 0 | 100% |
| 600 | 8.0% | 118 | 0.2% | 99.95% |
| 2,000 | 18.6% | 275 | 3% | 99.4% |
| 5,000 | 27.9% | 412 | 9% | 98.5% |

So jitter alone gives about the rehearsal's 29%, with little disbanding. The count has not been read on a cluster.

We traced each plan and report of one real run, which had 0.6 ms of jitter and held 4.4%.

- **A MAC is sent twice over.** It is confirmed after 35 to 70 bits, and the tagger sends 80 to 150. The report comes too late to stop it. A leaner margin would need the carrier's own share to get a second MAC, as its guests' do, and that comes too late for the oldest blocks.
- **A carrier's first MAC can count as a failure.** One read 5 of its first 45 bits, while the verifier learned the path, and was then confirmed. The server was wary for 8 s all the same, so a chain of 2,400 packets/s carried, on the short beat. Wariness should end when the chain that failed is confirmed.
- **A carrier of under 400 spaced packets a second holds for 2.8 ms,** whatever the jitter. That is its tenant's p99. Commit 07587c49 shortens those holds. It was taken back for two tests, and one of them showed only [N1890](bugs/N1890-lapse-excuses-several-copies.md), which the holds do not cause.

**The floors.** At 200 µs of jitter a spell lasts about 0.8 ms, and a server needs at least [7 a second](one-carrier.md#the-problem). Where trains mix all chains, each spell holds the whole server, so it cannot hold under about 0.6%.
A busy server's 0.1% therefore needs a carrier that shares no trains. On our three cores, 60,000 packets/s met 5.5 ms of jitter. One carrier then sent without a pause, and 51% were held.

The added round trip could not be measured on our cores: the untapped path's own p99 was 2.6 ms, above the tapped one's.
