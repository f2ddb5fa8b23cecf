# N7552: If a server's taps die while a guest migrates to it, the migration's copies can be a critical `inject`.

Status: open
Class: WRONG

**Found by.** An outside tester (a model), in [the last check of the promises](../promise-check-of-0.7.0.md), on 4ae7d542.

**How it showed.** In one run of `tests/live_check/guests.py --seed 12 --seconds 60`. From 40.99 s the switch delivered a guest's packets to both servers, `a` and `b`. At 41.13 s all of ChainWitness on `b` was killed.
The 12 copies up to 41.085 s were told in a stray, as sequels of kind `inject` at `fw>exit[a]`, with no `switched` label. So a tenant whose packets nobody had tampered with got a critical incident.
The copies were real, and the count and connections are right. Only the label and the severity are wrong, as in [N5305](N5305-copies-lose-their-label-at-a-move.md). Server `a` had been reloaded 3 s before.

**Cause.** Not shown. Our guess: the verifier had counted what `exit[b]` logged until then, so the packets at `exit[a]` were extra. But the label needs both exits' single digests, and those of `b` were lost or dropped when the chain went on without it.

**Test.** None fails for it yet. `Migration.N5305_*` with the second exit killed just after the copies should.
