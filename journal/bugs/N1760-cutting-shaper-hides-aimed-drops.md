# N1760: Aimed drops pass for congestion, up to what the queue lost of other traffic, and are then not pushed by default.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs.

**How it showed.** A chain declared its own `tbf` (100 Mbit/s, `burst 4k`) in `queues`, and filled it with TCP. A switch on that link dropped 150 chosen datagrams meanwhile.
All 150 had `"congestion": true`, so they raised no `drop` incident. The queue had counted 651 drops, and 804 packets were put down to it. The blocks were still `tampered`.

**Cause.** `tbf` cuts a merged frame that is larger than its burst, and counts each piece that it drops. `QueueLosses::take` charges one count for all the missing packets
of a merged frame. The other counts are then left for any drop of that time.

**Test.** `tests/bugs/kernel/cutting_shaper_hides_aimed_drops.py`: 400 packets read as congestion against a count of 350. Sent one by one, it is 218 against 218.

**Fix.** Each packet takes one count. The script now gives 350 against 350, and `QueueLossesTest.N1760_ExplainsNoMorePacketsThanWereCounted` has the rule.

**Cost.** Where a queue drops a merged frame whole, all but one of its packets read as ordinary drops.

**Reopened.** This entry was "a shaper that cuts merged frames hides aimed drops as congestion", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: Aimed drops pass for congestion, up to what the queue lost of other traffic, and are then not pushed by default. Since the fix, a queue that drops merged frames whole leaves honest congestion as `drop`.

Nothing more was built. A developer (a model) weighed two ways:

- Let one count explain a whole merged frame again. Each count for other traffic would then hide a frame's worth of aimed drops, so the first half gets worse.
- Have the tap name the frames that its queue drops. That would mend both halves. It needs a new kernel program, on a tracepoint of the whole host, and a new kind of record.

**Test of what is open.** `QueueLossesTest.Open_N1760_*`, for merged frames.

**Its class,** by a study (a model). Verdict, kind, hop and count are right. The label says only that a queue counted as many. That is from reading.

**Its class was OTHER** until a review of 144d76e4 (by a model, from reading). Aimed drops pass for minor congestion, up to what the queue lost of other traffic, while an honest queue that drops merged frames reads as plain drops. Filed as a smaller fault.
Its plan, which is untried: Have the tap name the frames that its queue drops, by the qdisc's tracepoint, and label only those.
