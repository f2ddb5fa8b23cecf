# K30: once, while taps were paused, a rerouted packet was also told as an `inject` in an older block

Status: fixed

**Found by.** The project's own documents admitted it.

**How it showed.** `lab/overload.py pause` with `--tamper 0.001`, before the verifier's rewrite.

**Tried again** by a reviewer (a model): `lab/overload.py pause 's1-(tagger|firewall|ids|dpi|exit)' --rate 60000 --servers 1 --tamper 0.001`, in the kernel, with 120 to 164 reroutes a run.

| Runs | Checker | Result |
|---|---|---|
| 1 | Before K108's mends | Three findings refused, all strays, with the tagger's ring full |
| 3 | With the first of them | One stray refused in each of two. The one that had a record was true: a nameless finding had taken its packet. The other had no record. |
| 4 | With all | No finding refused |

An earlier run, at 100,000 packets/s, showed only K6, which was mended meanwhile. No run showed a reroute told twice, which does not prove that it is gone.

Three more runs, after `78572f1` and at 30,000 packets/s, had 233 reroutes and no violation. Nothing names a fix for it, so it stays open.

Six more runs of that command by another reviewer (a model), on four busy cores, told no reroute twice. One had a false name, which is traced in [K19](K19-findings-at-full-rings.md).

**Fix.** The verifier that did this is gone. [Deciding by counts](../deciding-by-counts.md) matches a reroute's two halves, and so counts them once.
Three more runs of that command, at 30,000 packets/s on an overloaded machine, had 213 reroutes and no wrong verdict.

**Test.** `PausedTaps.K30_EachRerouteIsToldOnceAndAsNoInjection`.
