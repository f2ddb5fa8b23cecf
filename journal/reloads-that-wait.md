# Reloads that may be slow

**The problem.** [A handover](reloads.md) kept every packet, but the tap answered no pull from the signal until it was over. A chain goes on without an instance that says nothing for about a second, and what that instance logged meanwhile is then never read
([N7551](bugs/N7551-slow-handover-drops-an-instance.md)). And any flaw, in any chain, made the whole handover a restart.

**Two rules.** Some process answers for the tap all the time. Whatever went wrong becomes a lapse, and never a refusal.

## Who answers

| Option | Outcome |
|---|---|
| Start the new process first, and signal the old one when it is ready | Not built. The running `up` is of the release before, and fixes the order: signal, wait for the lock, start. |
| The old process keeps its port until the new one is ready | Not built. 0.7.0 binds that port before it looks for a predecessor, so no rollback could start. |
| Only tell the verifier to wait | Not enough. Nobody can say so while the new process starts, and verdicts would wait for the whole load. |
| The new process answers with empty news | Not built. It does not know the logs' boot yet, and an answer with no log makes an instance silent too. |
| **The old process closes its listeners, and keeps the connections that it has accepted** | Built. The new one binds the port, and the verifier notices nothing until the logs have passed. |

The old process must then do nothing else: a confirmed change would be missing from the new one's cache. So its runtime *withdraws*. It serves only pulls, and begins no call and no write.
That one rule stops the agent, the cache and the certificate's renewal, none of which knows of reloads.

The last part remains, in which the points change hands. Each waits for Linux's lock, with the pump. There both processes hold a pull for 250 ms, and then answer "being reloaded". The verifier takes that as it does an answer with no progress.
A tap with inline chains says so from the start, since their logs would lack what is sent to its closed ports. The new process begins to sync only once it has taken over, since its reports would block the thread that answers.

0.7.0's verifier takes that answer for a failure, and backs off for up to a quarter of the outage, where it used to wait in the pull. The hold spares it that in most reloads.

**Measured,** with two reloads of one of two exits, under 20 drops a second:

| The reload | Told before | Now |
|---|---|---|
| The new process starts 3 s late | 80 of 280 | 280 |
| Attaching takes 3 s | 99 of 280 | 280 |

## Lapses in place of refusals

A chain was handed over only if both processes had all its points, and the last audit had passed. That was simple, but one blind port cost the chain its unread log and its witness's memory.
Now the old process tells its lapses up to the end, and the new one from its start, so the two overlap. Only the claim that the ports are complete still needs both to agree.
[Fragments](bugs/Q13-one-fragment-makes-a-reload-a-restart.md) and [the logs of left chains](bugs/N3380-reload-loses-left-chains-log.md) go along, in places that 0.7.0 does not read.

`tests/bugs/core/reloads_between_releases.py` reloaded four taps from 0.7.0 to this release, back and forth again. All twelve reloads kept their logs, and all 441 deeds were told.
`reloads_hide_deeds.py`, with fifty reloads of each tap on a machine with a load of over 100, told all 4,400 deeds and left nothing unknown. It changes no ports.

## Not done

- No audit runs between the old process's last and the new one's first at each point. A frame that gets past the program just then is not noticed, unless others did in the 30 s before.
- A machine that has slept in the last minute still hands nothing over.
