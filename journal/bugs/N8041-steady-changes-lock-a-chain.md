# N8041: A chain that changes steadily is refused its 129th change, though its verifier is current

Status: open
Class: OTHER

**Found by.** An outside tester (a model), whose report and runs these are.

It is OTHER (the orchestrator is locked out of the chain; a guest that then starts on an unlisted instance reads as tampering). Takes: plain. On 144d76e4.

**Promise.** B26: "Guests start, stop and migrate every second", and networks.md moves a guest by listing its new server and taking the old one away.
chains.md refuses a change only "with 128 changes waiting for the verifier". Here at most a few wait, and the error's cause is untrue.

**How it showed.** An instance is listed and taken away in turn, with no fault and no new key. Change 129 exits 2: "has 128 changes that its verifier has yet to pass; wait for that,
which takes 40 s after a new key". The chain's verdicts were 0.75 s old. The same with changes of `max_delay` under traffic, one each 0.3, 1 and 2 s (3 of 3).
By reading, `rotate-key` is refused too, and `upgrade finish` skips such a chain (`plan_outdated`). The lock-out ends when the chain has had no change for a few seconds.

**Runs.** `steady_changes_lock_a_chain.py` (layout tests/bugs/operator, about 70 s): showed 3 of 3, once with `--slow`. With a change each 3.5 s all 140 were accepted. `--control` (as many changes, with one rest of 10 s) passed 2 of 2.

**Cause** (read). Group 0 forgets `earlier` only all at once: the verifier reports `caught_up` only if it has passed *every* change (`needs_earlier_settings`), and `plan_caught_up` and `note_caught_up` (src/control/earlier.cc)
need the present record. Passing one takes some seconds (`kChangeReach`, and a checkpoint), so with changes closer than that the list only grows. After a new key it takes 40 s, so with a new key each 30 s any changes add up.
Each change also sends the whole list to the verifier meanwhile.

**Fix.** Report the version and list that the saved checkpoint has passed, and drop the entries before it.
