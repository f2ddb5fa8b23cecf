# N9201: One run of a cluster whose links lost 20% had 2 wrong verdicts, of an unknown kind

Status: open
Class: WRONG

**Found by.** A developer (a model), who was measuring [V1002](V1002-network-chainwitness-sent-bytes-beside.md) beside CI and kept only the count.
The class is a guess. `wrong_verdicts` sums all the checker's violations, from a false `clean` to a stale read or a step of the machine's clock.

```text
chainwitness-lab bench cluster --attach kernel --rate 10000 --chains 7 --servers 1 --max-chain-rate 12000 --loss 0.2 --seconds 15 --seed 5 --json
```

**Cause.** It is not known. That run had the new [early blocks](../giving-up-a-mac.md), but nothing shows that they are to blame. [N9200](N9200-heir-drops-doubt-past-early-block.md) needs an heir and a full core, and this bench kills no verifier.

**Tried.** Fifteen later runs had none. Nor had 38 more, each on 6 cores of a machine that ran other tests, with programs from before N9200's fix: 27 with seed 5, and one each with seeds 6 to 16.
The bench runs in real time, so a seed does not repeat a run. If it shows again, `violations` and `examples` in the JSON say what was wrong, and `--verdict-log` keeps the verdicts.

**Test.** There is none, since nothing is known to show it.
