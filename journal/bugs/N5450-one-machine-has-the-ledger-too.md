# N5450: If one machine has a chain's taps, its verifier and its ledger, what it misses in a standstill can read `drop`.

Status: limit
Class: WRONG

**Found by.** A developer (a model). It is what the fix of [N5200](N5200-one-machine-has-every-clock.md) leaves, and has been shown only in simulated time.

**How it showed.** Every process lost 0.5 s, and 50 packets read `drop` at an honest function.
Packets must leave the machine between two of its taps, and its host must throw them away while it stands still, unknown to its kernel. A function on the same machine, with links inside it, loses none.

**When.** Only while most replicas of the chain's group are on that machine, and none elsewhere answers. That is a single server, or two of which the one with the minority is down.

**Proof of the limit.** In one history the machine stands still for a time T, and its host throws away what comes back from the function. In the other it runs on, the function drops the same packets, and all that comes later comes T sooner.
Every steady clock that ChainWitness can read is the machine's own, and stood still with it, so all readings and all logs are the same. The wall clock may be stepped by T afterwards, but promises hold when clocks step, so that proves nothing in either history.
A replica elsewhere that does not answer adds no reading. So both get one answer. If it is not `tampered`, no drop on such a machine ever is, since every drop has such a twin with a standstill. Then a single server would break promise 4 with no fault at all.

The manual states it under [Standstills](../../docs/reference/verdicts.md#standstills). A ledger replica on a second machine ends it.

**Test.** `OneMachine.N5450_*`.

**Review of the proof,** by a second model. Accepted. The wall clock is no witness, since it may step, and a machine's other timers are the hypervisor's to stop too. With two machines, to wait for the one that is down would be safe.
But it may be down for good, and a minority's loss must not stop the verdicts.
