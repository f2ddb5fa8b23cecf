# N2500: If a tap's log overruns soon after a change of settings, the next owner counts the log before it again, and accuses honest links.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in fresh simulated seeds. It came in with the history of settings, and was never released.

**How it showed.** 61 of the 13,000 seeds from 4471930000 had a false `inject` or `drop`. Nearly all that were read had small logs.

**Cause.** A checkpoint's replay may begin in one log while the saved core stands in a later one. A tap cuts its biggest log first, so the later log can lose the core's place while the earlier is whole.
`Recovery::resume` then made a gap up to the later log's new start, but left `first_new` at the first life. So the core was given the earlier log's packets a second time, at that point alone.

**Fix.** The lives before the saved core's are never new, whether or not it can go on. If a tagger is in that state its packets have no places, so the owner starts a new core, as it does when a tagger's cursor is lost.

**Cost.** In the tagger's case, the hops below also forget what was blocked.

**Test.** `OverrunAfterAChange.N2500_*`. It was seen to fail without the fix, with 3,017 false injections. The 61 seeds pass.
