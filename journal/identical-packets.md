# Identical packets

This is the design of 0.2.0. [deciding-by-rules.md](deciding-by-rules.md) says what replaced much of it, and why.

## The problem

Senders repeat packets byte for byte, and packets carry no number of ours. When one copy is dropped, altered or rerouted,
the verifier must say which, or the finding lands in the wrong block and the right one reads clean.

We believed that this was solved but for copies under 5 ms apart, because one run of `bench detect` had one miss in 665,279.
Forty seeds of its `repeats` scenario showed otherwise. They had 17 chains with a wrong answer in about 800,000 tamperings, 13 of
them a false `tampered`. Drawing the path's conditions at random for each chain, with up to half of all packets repeated, found more.
Every one involved a repeat and some tampering nearby. Chains without repeats had none, in about 5,000 drawn.

## Causes

| Symptom | Cause | Fix |
|---|---|---|
| A false injection or drop after a replay | A replay had no usual delay yet, so its first run took the later copy. The packets changed places, and the checkpoint's count cut the run elsewhere. | It starts from that run's least delay, which can only be too long, and that is safe. |
| A drop blamed on a repeat 20 to 50 ms later | The repeat began the witness's next run, so the run before added up without its own copy. | The first hop that reads the run in full swaps the two. |
| A modification blamed on the earlier copy | Copies were swapped to fit the altered form's place in one direction only. | Both ways. |
| A drop blamed on a repeat that the firewall blocked | A blocked packet has no exit time. | It borrows that of two close neighbours. |
| A reroute blamed on a repeat up to 770 ms later | The witness saw only the repeat, and gave it the first copy that arrived. | An extra copy is chosen by order, if the first came too early or is a ghost. |
| False drops in a stall | An injected packet overtook the stall, and its time ended the search for later copies. | Ghosts end no search. |
| A whole stall read as drops, 26 blocks of it | A stray copy from before the stall looked like a later packet that had passed. | Many missing packets need up to three overtakers. |

## Options for what is left

| Option | Why not |
|---|---|
| Number the copies in the digest at each tap | A tap after a drop counts differently, so one drop would alter every later copy. |
| Make a receipt depend on its last packet | Mends only the second row, changes the protocol, and sends every swap of two last packets to evidence. |
| Save the usual delay in the checkpoint | About 35 bytes a checkpoint and a new format, for what the run itself nearly always shows. |
| Call both blocks unverifiable whenever a touched packet has a copy | The earlier block may have its verdict by then, and over 99.9% of right findings would become doubts. |
| **Go by order and time, and state the rate** | Chosen. |

| Run | Tamperings | Chains with a wrong answer |
|---|---|---|
| `repeats`, seeds 1 to 40, with the audit below and the third row's fix | about 800,000 | 17 |
| `repeats`, seeds 41 to 80, with the first four rows' | about 800,000 | 1 |
| Random conditions, with the same | 114,341 | 18 of 1,834 |
| Random conditions, with all | 269,621 | 8 of 4,344 |
| `--only repeats_under_stress --seed 9 --trials 25000`, where every chain repeats half its packets | 125,905 | 34 wrong answers |

Of those 34, six are a replayed copy and a dropped repeat that cancel out. Three are a false `tampered` beside real tampering. The
rest are a finding on the other copy.

## The audit

It now accepts a drop's finding on an identical packet that left within 5 ms, if that finding is exact and nothing else befell that
packet. The link delivers the same bytes either way. That is a looser check, and excused two of the first six misses. A review found that it also
counted them as caught. They are now counted apart, as `drops_told_on_a_twin`: the last row's command then gave 32 wrong answers and 9 of these.

## Wrong guesses

- That choosing among extra copies by order alone was safe. A reordered neighbour let a packet take its repeat's trace from
  the next run, which made a false drop. It now needs time to agree.
- That the false overtaker came before the run's last found packet. That rule changed nothing in the seed, and the next version
  failed a new test.
- Three scripted tests passed without their fix. The audit does not count extra findings in a block that is tampered anyway,
  so the replay's test counts them itself.
