# N851: If all clocks step back while the ledger is down too, a lost log's record may be dated too short.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), on the real programs. It is the remainder that [N594](N594-reboot-with-step-back-shrinks-record.md) names.

**How it showed.** The verifiers were down for 8 s, in which all taps restarted. The clocks of the tagger and the verifiers went back by 30 s. The `tagger_restarted` record was 0.05 s long, and 639
packets lay in no verdict by either clock. The record still stands for their blocks by number.

Ten other mixes of steps, forward and back, by 3 s to an hour, of the tagger, the verifiers or both, left no packet out.

**Cause.** With no tap left, the step is measured by the verifier's wall clock, which went back too.

**Fix.** The ledger's answer to a claim says how long ago, on [its own clock](../periods-by-order.md), the mark was saved. The old clock has run on for at least that long, which shows the step.
If the ledger was down too, the record's dates may still be short, but they are only labels: the record is in every period since the chain was last complete.

**Test.** `tests/bugs/verdicts/reboot_with_step_back_shrinks_record.py --verifiers-too`.

**Reopened.** This entry was "if the verifiers' clocks go back with the tagger's in a power cut, the record of the lost log covers none of its blocks", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: If all clocks step back while the ledger is down too, a lost log's record may be dated too short.

**Why no fix is possible,** by a developer (a model).

Take two histories that agree until the ledger and the verifiers stop, at the date T. In the first the taps stop then too, and all start again 10 s later.
In the second the taps pass packets for x seconds more and then stop. All start again 10 s after that, with every wall clock x seconds back.
No steady clock outlives a boot, the taps' logs were in memory, and a tap may return with an old disk, so nothing that it wrote need be there.
Every disk and every clock then reads the same in both histories, and so the record is the same. Its packets lie up to T + x by the old clock, and from T - x by the new one. No dates hold them for every x.

The first history is an ordinary power cut with right clocks. So dates without end would have to be given after each one, and would say that no block of the chain's past or future is accounted for.

What can be said is said: the record is `unverifiable`, its range has no end, and it stands for the rest of the old log. No lost block reads clean.

**Review,** by a second model. It stays open. The proof holds only for a step that the outage hides, so that the clocks still read later than the mark. In the first case and in the test they read 22 s *earlier*, which no ordinary power cut gives. There the verifier knows that it cannot date the record, and can say so.
The dates matter, since [the manual](../../docs/reference/verdicts.md) has the record stand for "every block between its two times". A fix is to mark those times as unknown when the clock is seen to have gone back, and to let the record stand for its log's remaining blocks.

**Second fix,** by a developer (a model). An open-ended record has `dates_unknown` if the tagger's clock is seen to have gone back by over 1 s since the mark. It then stands for the rest of its log, whatever its times say. Searches find it as before, since they go by the ledger's order.

The plan was to flag it only if no tap's clock was left. That needed one more field in the checkpoint, for the next owner. And after any step back the record's times also cover blocks that have verdicts, so the plainer rule is no less true.
A step that the outage hides cannot be seen, as the proof above shows. The strays of the other taps' lost logs have the record's times, and no flag.

**Test.** `RecordAfterAPowerCut.N851_*` replaces the expected failure, whose demand no verifier can meet. It failed with the flag left unset.
