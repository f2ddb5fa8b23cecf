# N1021: one new key behind a slow hop made all later traffic read `drop`

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function held every packet 1.7 s, in order, and ten queries a second were retried after 1.5 s. After one `rotate-key`, 2,030 drops were told, most of them of unique packets that were delivered. It went on as long as the traffic did.

**Cause.** First tries from before the new logs were awaited by nobody, so their retries took their arrivals. Those seemed to overtake all that the hop held, whose limit fell to 400 ms.
That gave up the next first tries too, and their retries did the same.

**Fix.** By a developer (a model). For 3 s after one of a hop's taps was blind, a packet that passes others which the hop owes may have an old copy's arrival. So may its later copies.
Such a packet shortens no limit, and one arrival of it may be left over. The 3 s end early once 64 packets in a row have crossed, so a burst of that many identical retries is still believed.

The first attempt only stopped the overtaking, and had two faults. The last retries' own arrivals read `inject`, 1 to 16 in a story, hence the one to spare.
And a packet that really was held past the limit in those 3 s read clean. Its block is now `tap_blind`.

**Test.** `tests/bugs/verdicts/retries_after_new_key_accuse_others.py` and `SlowHops.RetriesAfterANewKeyAccuseNothing`.
`SlowHops.ADropAmongThoseRetriesIsTold` and `SlowHops.APacketThatIsOvertakenJustAfterANewKeyIsNotVouchedFor` show that no drop is hidden.

**Cost.** In that time, and for streams that began repeating in it while the hop keeps owing packets: a drop may be told up to 3 s later, a packet held 0.4 to 3 s is `tap_blind` and no `drop`, and one replay of a packet that passed a missing one is `identical_copies`.
