# Reviews of changed tests

The reviewer is a model, and wrote none of these tests. It read every hunk that removes or alters a line under tests/ and lab/, from `9bb1a7a` to
`7fe3c04`. Code that only moved to a fixture was not compared line by line. Judgements are from reading, unless a run is named. K95 to K110 have their
own entries in bugs/.

## Made stricter

**The audit by counts (`bda693d`).** Exact matching is right, and stricter about hops among copies than the greedy orders were. Two things were
looser. One packet of a `modify` could tell of two injections; it now tells of one. And any finding in a blocked copy's block justified calling the
other copies unknown; that now needs a lapse near it. `DroppedTwin` has a test for each. One looseness stays: among copies that may cancel, a finding
with an `or` list needs only one half of a deed.

**The witness that lingers (`01fe116`).** Giving a VNI up at once was the bug, so that case rightly went. But its replacement passed if the witness
did not linger at all. It now checks that it does.

**`UnreadableState`** hid N130. **`BlockOrder`** no longer allows a nameless flow. **lab/netns/watched.sh** tampers once, not until it is found.

## Rightly changed, and as strict

**Restores (`e6afb79`).** "The latest restart wins" asserted the rule that lost verdicts. Three tests of the election replace it. `Disowning` no
longer refuses an old assignment's claim, and still refuses an old owner's write. `setup_test` asks of seeds what it asked of stores.

**tests/released/check.py (`ac3beb8`).** Numbers may leap only at a `verdicts_lost` record, which the new archive's restore leaves.

**The kernel tagger (`a4c98c4`).** `APauseShorterThanMaxDelayLosesNothing` let later packets wait for a paused process, against promise 8. Its
replacement wants them delivered during the pause, and `ALateProcessLosesNothing` keeps the rest. The kill and pause tests keep their exact counts.
The train tests now run at both tunnel points.

**`Unmerger`** must be told every part, since cutting by the first one's size was the bug; it has more sizes, and UDP. **The rig** no longer logs a
translating function's input after its output, which one ring does not do; it keeps its draws.

**The modification on the first link (`024191f`).** A changed MAC moved a run's end. Three neighbours are tried, each must be found exactly and in
time, and two must take the two replays.

**`remove_first_chain`** waits for the VNI's release too. **The trial of overlapping faults** is unchanged (K96). The others follow an intended change
of name, format or rule, or ask more than before.

## Weaker, and left

**`expect_resumed`** waits 3 s more, only if taps let evidence go and the list stood still. A fault may cost time, and its checks of saved verdicts
are untouched. But the allowance came after a failure, and one seed in 399 was seen to miss the check.

**`NewerState.IsLeftAsItIs`** is reversed: a later format no longer stops the chain, since a thief could write one. A downgrade now costs a gap.

**many_vlans_slow.py** is deleted, as it compared CPU times. A test of the identifier replaces it, so this is no loss.

## Entries that said "fixed"

Opened again: K74 and K79, never traced; F72, N2 and F46, of which a part is left. F46's was only a doubt until a test at a block's end failed.

K44 stays fixed: its test was run on `9bb1a7a`, and fails there. F77 stays: the run never repeated, but its cause has a test that fails without the
fix. K25 stays: the old code noted no UDP, so its test cannot pass there, though no real device was tried. K75 stays: a process that does not run for
a second has stalled, and promises 1 and 8 let it lose what it holds. K82 stays: the bytes on the wire are the same, and other chains wait for no
spell.

K35's argument about `may_drop` is accepted. A drop there is never a finding, and any of those packets may be the one that the tap lost, so promise 3
wants them all unknown. K35 stays open for its other parts.

# From `7fe3c04` on

A second reviewer, also a model, read every hunk that removes or alters a line under tests/ and lab/, and every change to a checker, up to `2bc3a64`. New test files were not read,
but for `CuttingTest` and `FragmentsTest`. Its own changes (K99, K105, K107, K108, tests/live_check, and the tests of the six bugs that it judged to be none) need another reader.

## Wrong, and mended

**The live checker's records of unlogged packets (`71929b2`).** The rule is right: a record stands only for packets of its own time, and never for one of a block that has all its
packets. But it brought two false alarms, which could have failed `Trial.TrafficOutlivesEveryProcessWithTapsInTheKernel` by chance. K108 has them.

## Weaker, and left

**The audit's blindness after a pause (`may_be_from_blindness`)** now covers a `modify` and a `reroute` too, and lets either go wholly untold. Only the extra half looks like a packet that waited.
The missing half can still be proven, unless the packet has copies or the hop may drop. Its block may still not be vouched for. It has since been narrowed, as told below.

**`CuttingTest`'s tests of merged segments** do not assert that the receiver merged any, so on a kernel that does not they pass without showing anything. The others compare the tap's pieces
with Linux's own, byte for byte, which is stricter than the rules for ids and CWR whose tests they replace.

**`AFileThatIsOutOfOrderAndSteppedIsRefused`** wanted no accusation, and now wants a refusal. That says less, and nothing false.

## Rightly changed, and as strict

| Change | Judgement |
|---|---|
| `FragmentsTest`, in place of `CountsADatagramThatCameInFragments` | Stricter: a joined datagram excuses nothing, and an overflow is still counted exactly. |
| reference.cc and duties.cc: the exit's failed send (`caaf21b`) | Its victim's block now must be doubted, and others may be only near its time. The stray of no packets is allowed at any time, but a history lasts only seconds. |
| reference.cc: records of unlogged packets (`bf7ce00`) | Each needs its own lapse and tap, and each such lapse now needs a record. |
| The histories kill by a checksum, not a TTL (`667688c`) | They had called a packet dead at a TTL of 64, which no tap can log. `Envelopes` has the TTL's cases. |
| The audit: an injection that a restarted tap logged; a tampered block as a reason; a `modify` for two acts | All three are narrower. |
| The audit: a `function_silent` stray, and the strays' numbers after a lost mark | Each needs its cause in the record. The second replaces a test that erased every such complaint. |
| The simulator counts evictions from a fixed time | That is what its comment meant. |
| `ATapKeepsNoVniForALostChainThatItHasLetGo` kills the witness, and no longer pauses it | Run with the pause put back, it passes too. |
| N23's bound on a command's rows | It follows the fix, and now tries the four costliest shapes. |
| `Lookalikes`' two tests of a full table | `Floods` has them, and asks which packets are excused, not only how many. |
| `SteeredGatesTest` | It now checks where frames go, not a setting. |
| The seeds of `Open_K17` and `Open_K31` | Mended ones went, and others that fail came. Such a test passes while any one of its seeds fails. |
| `ItsNextTurnIsDueWhileTheRingIsHalfRead` no longer wants `kForever` | N244 gave an idle watcher a look every 200 ms. It counts from the last drain, which follows the test's own clock reading, so no pause can fail it. |
| The tenant fixture's claim ignores an error | It still fails unless a claim succeeds. |
| A NAT's witness that overflows gives `tap_overflow`, with a bound | Stricter. |

K12, K97, K98, K100 and K101 each have a second opinion, and this reviewer agrees with them. K12's removed test needed most of a group's disks rolled back, which the promises exclude.

# From `2bc3a64` on

A third reviewer, also a model, read every hunk that removes or alters a line under tests/ and lab/, up to `9765af5`. No checker changed. New tests were not all read.
Its own `HeldPackets` need another reader.

## Made strict again

**`TwoTaggersAtOnePointKeepTheOrderAndLogEachPacketOnce`** gained a capture, and so no longer ran without one. It now sends 200 packets without, and 200 with.

**N267's test** of three copies gave way to one of four. The first case is back, as `AClockStepsBesideTheBlockedFirstOfThree`, and passes.

## Weaker, and left

**`ABlackoutNamesTheFunctionThatStoppedWhatHadPassed`** had a longer blackout while a short one could go untold. Since N281's fix it has its first six verdicts again, and two more that end the blackout at 2.1 s and prove it.

**`SlowIds`** passes on seeds 1 to 100 at 950 ms, and N360's open test has the next 500. The first shows only that the fault is rarer.

**The scripts of N344 and N347** do not run in CI. Each has a GoogleTest that does.

## Rightly changed, and as strict

| Change | Judgement |
|---|---|
| `heap_bytes()` is 0 under AddressSanitizer | Nothing changes in the ordinary build. Under the sanitizer, `LonePackets.HaveNoGroups` checks no size. |
| `TapAtANewAddressChangesItsChainsOnce...` counts the history, not the version | A move is now a rollout. The history's length is exact and the version must be its last, so a second move still fails. |
| `LossOnTheWay...` sets `silenced` | The fixture follows a new field. The assertions are the same. |
| `SlowFirewall`'s story is shared with `SlowIds` | The firewall's draws, seeds and holds are the same. |
| `SlowCpuGatesTest`'s set-up, and the path of `NamesAMissingTrace` | Moved, and made independent of the machine. |
| The tests of N229, N266, N330, N331, N343, N345 and N346 no longer expect to fail | Same seeds and inputs. N266's open test has a harder case. |

# From `93641d5` on

A fourth reviewer, also a model, who wrote none of them, read every hunk that removes or alters a line under tests/ and lab/, up to `dbe344d`. No checker changed.

## Weaker, and left

**`ANatMayNotStopTranslatingUdp`** demanded a finding. `APacketThatANatLeavesUntranslatedIsInDoubt` demands doubt, and forbids a finding. It tries more cases, and none may be clean.
But T20 permits one translation for a whole connection, so a NAT that stops translating now breaks T20 with no finding. N400 records that as a cost. No test is expected to fail for it.
The test has since been restored with [N409](bugs/N409-untranslated-gets-no-finding.md), which keeps an open test for TCP.

**N396's open test** demanded a finding for a TCP segment with data. It now asks only that a bare segment is not clean, so doubt would close it.

**N351's two tests** left CI with its fix, which was undone. The bug is open again, and shares K77's test, which is expected to fail.

## Rightly changed, and as strict

| Change | Judgement |
|---|---|
| `AMachineThatATapLeft...CannotTakeItBack` moved to the fixture `EarlierCertificates` | The request and both assertions are the same. Only the server's name differs. |
| `recovery_test.cc` and `errors_test.cc` | They only gained tests. |
| `restart_with_many_points.py` | Only its file mode changed. |

# `ea1a75a`, and the audit

A fifth reviewer, also a model, who wrote neither of that commit's changes. Its own changes to the checkers need another reader: K108, and tests/live_check's rules for retention,
a NAT's names and a slow firewall's copies. The last two accept more than before.

| Change | Judgement |
|---|---|
| The sanitizers' limit of 1,500 s | As strict. No assertion, seed or workload changed. A hang still fails, and `make test` still gives the same tests 600 s. |
| `leak` keeps its function alive | As strict. It passes the same packets to the same NAT. Before, `is_allowed` read freed memory. The one caller that keeps the tie past its statement reads only plain fields. |

**The audit's blindness after a pause** is narrowed, as the second reviewer asked. It excuses a `modify` or a `reroute` only if the packet has copies. The simulator's deeds are all on links, so none is at a hop that
may drop. `DroppedTwin` has a test. In 7,000 fresh seeds the narrower rule refused nothing.

# From `c110a1d` on

A sixth reviewer, also a model, who wrote none of them, read every hunk that removes or alters a line under tests/ and lab/, up to `e1bd6c4`.

## Made strict again

**tests/live_check's rule for a NAT's names** accepted what T22 forbids, and so hid [N543](bugs/N543-finding-names-translated-connection.md). Such a name is a violation again.

**`AStreamOpenedInAnOutageGivesNewsAndNoHistory`** rightly expects the last two from before the request, and the news. But that is all three incidents, so a stream that gave all history passed. It now asks for `last=1` too.

**K10's test** asks for unknown contents, where it asked for `tampered`. That is right: honest links change those fields, so promise 4 forbids a finding, and the block is not vouched for.
Nothing showed that a link cannot hide a deed behind that doubt. `AnUncoveredChangeHidesNoOtherDeed` now does.

**`GivesTimesOnItsOwnClockInATimeNamespace`** moved its offset to the boot clock. It now offsets both clocks, by different amounts.

## Rightly changed, and as strict

| Change | Judgement |
|---|---|
| `APacketThatANatLeavesUntranslatedIsInDoubt` spoils its fresh datagram's checksum, and no longer lets a reset be clean | The sound datagram must now be a finding, and the reset in doubt, each in its own test. `Open_N409` keeps T20 for TCP. |
| `nat_splits_connection.py`, `blink_erases_backlogs_findings.py` | Stricter. The leak must be a finding. The drops must be at their hop, and not too many. |
| `restart_makes_normalizer_accused.py` judges one chain at a time | The same traffic. Each chain has a test, one of them open. |
| N406's test sends a "reassembly time exceeded" | That is the bug's error. It also refuses a second one, and one about another fragment. |
| N407's, N408's, N266's and N370's tests | The same inputs and more, with tighter assertions. |
| `test_a_cursor_is_saved_only_past_what_was_printed` reads as it waits | Stricter: the line must have been read by the time that the place exists. |
| `ABlackoutNamesTheFunctionThatStoppedWhatHadPassed` | Stricter: the short blackout is back, with its exact length. |
| `ATapTellsASleepFromASlowReadingOfItsClocks` | The same five readings with the clocks' parts exchanged. It now asks for both ends of the sleep. |
| `Open_K31` has two other seeds | The two that left must now pass in `ADenseStreamIsSetInStepAfterBlindness`. |
| `Open_K90` takes the worst of six seeds | Promise 6 holds for each, and the limit is the same. It repeats exactly, but fails by only 3%, so an unrelated change may make it pass. |
| `old_list_elects_a_leader` | Stricter: any of the three may be the leader. |
| K108's checker | Looser only for connections that share a tag, once the key has changed. `SharedTagTest` shows that a false clean and a missing packet are still caught under either key. |
| The audit's blindness after a pause | Stricter. |
| N242's script, `linux_nat_accused_of_bad_udp.py`, N351's script and `SurgingGatesTest` | The old cases are the same. One waits for its receiver, and the others gained cases. |
| `LeavesRoomForAWakeUpThatIsOnlyNowAndThenLate` is expected to fail | Its fix was undone (N561), and K78 is open. The traffic and the limit are the same. |
| tests/live_check and a slow firewall's copies | Nobody can tell which of two copies inside a firewall it blocked. Only such a copy's `policy_drops` may move, to its twin's block. Harmed packets are judged as before. |
| tests/live_check with `--retention` | Runs without it are judged as before. With it no incident is checked, as its README says. |

**N542's fix** sets fewer packets aside, and only after a run that was passed over, whose time is already blind. It adds no excuse.

**A false alarm that is left.** If tests/live_check takes over 5 s from `init` to its kernel taggers' start, it reports N482's true record as `unknown_without_cause`.

# From `199ab79` on

A seventh reviewer, also a model, who wrote none of them, read every hunk that removes or alters a line under tests/ and lab/, up to `a0f9b01`. Its own changes to the lab's checker (K20, K23) need another reader.
One of those accepts more than before: a second drop may bear the time at which its own hold ended. So does the drop of an injection that the lab lost. The rest accept less, or the same.

## Made strict again

**`TheLastIncidentIsNotTakenFromAFastGroupWhileASlowOneSearches`** now waits 5 s before it asks, since N602's fix gives a late stream more than the last N. Nothing then checked a fresh incident in the slow group, or
any bound on the extra ones. `ALateStreamGivesTheSlowGroupsFreshIncidentAndOnlyOneOldOne` does both. The old case now gives two incidents for `last=1`, which N602 records as a cost, and the manual now says so.

## Weaker, and left

**`expired_server_returns_before_gateway.py --late`** gives the late gateway a new bundle. That is right: its own certificate of 30 s has expired, and the cluster must not believe such a node. The script asserts that it joins,
and was run on a build from before the fix, where it fails. But until an operator renews such a gateway, the expired server stays in. That is N600's case, which was then fixed. The script stays.

**The tests of the brake** wait for its queues, where they had them as the chain started. That is N612's cost: a new chain has no brake for a moment. No promise names the brake, and the limits on the surge are the same.
`ABrakeThatIsDeleted...` now waits for the queues and not only the device, which is stricter. `new_brakes_stall_tagger.py` does not run in CI, since it checks speed.

## Rightly changed, and as strict

| Change | Judgement |
|---|---|
| The lab blames a tap only once the next stage has read 2 s past the packet (`b83f01c`) | A packet is given up after 10 s, and a run goes on for 2.5 s after its traffic. So this excuses more only where a stage is 8 s behind, and then the packet may really be in its socket. |
| `BlamesATapOnlyForWhatItsOwnSocketCannotStillHold` | Its clock moved by the same 2 s. The losses are split at the same moment, and both counts are still exact. |
| `Open_N540` | `StandIns` plays its case and 71 more. The tagger restarts 3 ms sooner. |
| `Open_N541` | It has the same body as `Open_N642`, and N541 has two new tests. |
| `shifting_nat_leaks_acks_clean.py` | The old case judges the same blocks. The new one leaves out those around the key's change, which are unknown anyway. |
| `TheExitHoldsASegmentAsThePacketThatItLeftAs` and `Open_N461` | One test has all 12 seeds and wants no finding. Another wants a drop told. |
| `MemoryShares` | They follow a new interface, and name the one chain that must give up. |
| `Open_N595` | It has a shorter standstill, within the time in which a note is not renewed. `Sleeps` has the mended case. |
| `GivesTheOldWallClockByAnyTapThatHasNotRestarted` | The same 10 ms, on the other side: erring early was N713. |
| `Open_K90` | It keeps its cases and its limit, and adds denser tampering, so it fails by a margin. |
| The tests of N543, N557, N594, N602, N603, N605 to N607, N610 and N611 no longer expect to fail | The same inputs, and the same or tighter assertions. |

# From `a0f9b01` on

An eighth reviewer, also a model, who wrote none of them, read `983869d` and every later hunk that removes or alters a line under tests/ and lab/, up to `75e5d67`.
Its own changes need another reader: the two below, and K22's test, which asked for `drop` in a story that is a replay. That story now asks for `inject`, and a true hold is the open test.

## Made strict again

**A second drop with the time at which its own hold ended** was taken in any run, even as a sure `drop`. Only a verifier that skipped the packet's entry gives that time, and it cannot be sure of a drop.
So the finding must now allow an injection at that hop too, as both traced ones did. `TakesAStrayDropOnlyForAReturnedPacketThatWasHeldAgainThere` refuses the sure one again.

**`ADropAfterAPacketOfItsOwnIsTold`** went when N461's fix was undone. It passes without that fix, and is back.

## Weaker, and left

**lab/netns/real.sh** starts its clients a second later (`2ac0149`), after a run failed with its first block `tap_blind`. That changes a failing test's timing, and the product is the same.
The assertions are too, but no longer cover a new tagger's first second, in which honest traffic on a busy machine may read `tap_blind` (N540's cost, not traced to its end). That is lost coverage, not a wrong answer.
A second reviewer judged it weaker too, so the wait was taken out again. The product was mended later ([N860](bugs/N860-arrival-timed-by-another-packet.md)).

## Accepts more, and rightly

| Change | Judgement |
|---|---|
| An injection that the lab lost explains a drop | Promise 4 makes a loss in the chain a drop. It explains one packet of one stray, in its connection, within 0.5 s, at the stage where it was last seen or the next. A tap's loss explains none. In a spread chain the lab cannot tell those apart, as for any packet. |
| `flooding_bridge_reads_as_tampering.py` wants findings, where it wanted none | The brief does not trust switches, and each copy did go around the function. The findings must equal the copies that the kernel counted. Its header says `Fixed`, but nothing was mended: K28 is judged no bug. |
| `Open_N461` is back | Its fix was undone, since it let an altered query read clean. The test is the one from before the fix. |

## As strict, or stricter

| Change | Judgement |
|---|---|
| A packet lost on the first link | It explains drops only in its own connection, and once in a finding, not twice. As before, it may do so in several findings. |
| The lab follows a packet for up to 30 s | The last call for the truth waits for nothing, so no packet goes unjudged. |
| `AForgottenPacketThatLeftChangedMayNotLeaveAsItEnteredToo` | Its last case wants doubt. The old answer let the block read clean (N751). The two refusals are the same. |
| `nat_altered_query_clean.py` and `natcase.py` | N771's case must now pass, and an unused option went. |

**`link_talk_is_unseen.py`** (K8, expected to fail) passed by chance in a whole CI run. It took any verdict of unknown contents for word of its injections. When 16 clusters start at once, 9 of 32 have a true `tap_blind`
record of their witness attaching 0.1 to 0.25 s after the tagger, 4 s before any traffic; `506842e` gave 3 of 20. The script now counts only verdicts that reach into its traffic, which asks more of the product. Its timing and workload are the same.
A reviewer (a model) read that change and found it sound, as it did the tests changed in `d1d489e`, `5d5dd2a`, `cdc5470`, `8005610` and `14fd78a`. It found three gaps. `restore_with_newer_member.py --left`
always took the way out, and now has `--no-way-out` to show N784. Two stand: `APacketThatIsHeldPastTheLimitIsADrop` allows further findings at 1 ms; and `Open_N704` would not notice that bug getting worse.

**A wait for a new leader** was said to have failed in 3 of 8 runs of a script with a skewed ledger clock. A developer (a model) could not repeat it, and did not have that script. In 32 clusters, with clocks up to 30 days off and stepping in half of them,
a leader was killed, stopped or drained 192 times, and `status` showed the next within 1.9 s each time. The two `skewed_ledgers_*` scripts passed 12 of 12 runs. Elections read no wall clock.

# From `856011d` on

Another reviewer, also a model, who wrote none of them, read every change to an existing file under tests/ and lab/, up to `9591690`. Its own three changes only put earlier checks back.

## Made strict again

**`follower_leaves_sound_gateway.py`** gave a follower that had moved 20 s more, in the commit that fixed N935. That changed a failing test's limit, and the bug was a delay of 10 to 30 s.
The first limit is back. It passed 27 of 27 runs, most of them eight at once on three cores.

**`AScanIsNotJoinedToWhatIsBlockedOnceTrafficPassesAgain`** went when N892's fix was undone. It passes without that fix, and is back.

**`TapsForwardALostChainUntilItsTenantHasItAgain`** took any id for the new chain once N1034 let ids skip, even the lost chain's. It wants a higher one again.

## Rightly changed

| Change | Judgement |
|---|---|
| `nat_before_udp_cut_accused.py` accepts a refusal | That was weaker, until `--verdicts` brought the old assertion back as an open test. Five of its seven `Fixed` cases show only a refusal, so N821 is rightly open. |
| `Blackouts.OneIsToldHoweverLong...` wants a third blackout | The old test demanded N1032. The manual already said "however long ago", and sets no limit of one. The input is the same, and the list is exact. |
| `Open_N472` | The same 600 arrivals, list of 256 and assertion. The flag says what that length used to mean. It shows an edited checkpoint, not 4,096 real overtakers. |
| `long_cursors_pass_stream_limit.py` replaces `cursor_keeps_others_groups.py` | The old one demanded a remedy that would repeat incidents. The new one opens 1,000 streams without the fix and 500 with it. Neither measures the stall, or the charge for a long target. |
| `closing_chains_moved_witness_accused.py` and `removal_forgets_waiting_move.py` expect "not in effect" | The removal now takes 6 s, but neither misses its moment. With its own fix taken out, each failed 3 of 3 runs on its own assertion. |
| `TheAddressThatATapLeavesIsAnOldPathForAWhile` | The old limit demanded N1004. The path must now be open after 3 s, and closed within the same 2 s after that. |
| A tap is stopped while its disk is copied (`cc20f8b`) | That mends the harness, before any traffic. The assertions are the same. |
| `Open_N892` has bursts of 100 packets, not 6 | That is the case that was found. The smaller bursts came and went with the undone fix. |
| `SeesAFrameOnceWhereverItsShapersFilterIs` has one more filter | Its own set-up made the frame loop. It still wants exactly one. |
| The tests of N686, N777, N781 to N783, N820, N822, N883, N940, N1005 and N1015 no longer expect to fail | The same inputs and assertions. |
| N972's two tests expect to fail | Its fix was undone. The inputs are the same. |
| `Open_N471` no longer expects to fail | The same seed and assertion, but nobody traced why it passes. So it does not show the bug gone. N471 stays open, with no test that shows it. |

Another developer (a model), who wrote none of them, read those three tightenings and the tests changed in `3b73013`. The tightenings only add assertions or take a wait out. `paused_after_leaving_accuses.py` has wider times, so that
the reopened N1003 always shows, and the same assertion. `Rollout.OldPathClosesThoughAWitnessFallsSilentAfterConfirming` replaces the test of the rule that was undone.
In `0161140` and `51e3a8d`, the tests of undone fixes became expected failures with the same cases.

# From `207f277` on

The reviewer is a model, and wrote none of these tests or the code under them. It read the hunks that remove or alter a line under tests/ and lab/, from `d20ae69e` to `c6fae642`.
Of the deleted files it read the names and bug ids, and only one script whole. It read only parts of `lab/station`, which records the truth. Judgements are from reading, unless a run is named.

## The live checker (`ee7d6525`)

Its author listed eight loosenings.

| Loosening | Judgement |
|---|---|
| A packet in a tagger's record may be in no block | Forced, since the lab cannot see which passed unlogged. But it went further than that needs, in two ways. See below. |
| A packet's time may be 20 ms after Linux's stamp | Forced with taps in the kernel (N1280, whose class `TEST` is agreed). Inline taps do not need it. It only blurs blocks' edges, and the chain's totals stay exact. |
| A stray about a returned packet has 10 s of reach, not 0.5 s | A real loss, and left. No promise dates a stray, and it still needs a deed of its own at that place and connection. |
| Copies spend no budget | The requirements allow it. |
| In `bench`, any overflow within 5 s excuses | As before. So only `faults` checks promise 4's bound, and an overflow that a product invented would pass `bench`. |
| A changed packet that the lab lost on that link may read `drop` or `inject` | Forced for one drop. More was allowed. See below. |
| A drop beside an injection may be told by a nameless `modify` | Forced: the logs are the same. Both deeds must exist, and neither may be told again. |
| A wrong finding forfeits no coverage by connection | Harmless, since such a run fails. |

Five wrong verdicts were planted, and the new checker passed them all. By its code the old one caught them; it was not run on them. Each now has a test in `CheckerTest`, and is caught.

| Planted | Cure |
|---|---|
| A clean block with a dropped packet, beside a record, where the next block's first packets seem to leave room | The chain's totals must leave room for every harmed packet that is taken to be in no block. In a chain that really has many unlogged packets this bound is slack, and the lab can know no more. |
| A drop told in an untouched block of its flow, though its own block counts all its packets | A record excuses nothing there. |
| One altered packet that the lab lost on that link, told as two drops | The change and the loss are one drop. If the lab only held it, or cannot place the loss at that link alone, two are still allowed. |
| The same packet told as `inject`, though it never arrived | The same |
| A false `tampered` that also says `intact` | Its findings were skipped. Only an unverifiable verdict can be intact. |

The stricter checker had no false alarm in one starved run with taps in the kernel, in which the lab lost 50,589 packets.

## A promise that lost its guard

**An old disk on a VNI that is used again.** The scripts of old disks went, since "this cannot arise". It could: a tenant might add a chain with another path on its former VNI. N913's script,
changed to do that, gave 1,879 false injections. That is [N1390](bugs/N1390-old-disk-after-vni-reuse-accuses.md), which is open.

Five more entries said "this cannot arise" of things that can, and that still have tests (N80, N290, N291, N343, N883). They now name those.

## Made strict again

| Test | What it had lost | Run |
|---|---|---|
| `AKillLosesNothingAndTheNextProcessWaits...` | It looked only after the next process had started, so it no longer showed promise 8. `AllPassesAfterAKillThoughNoProcessFollows` does. | Passed 5 of 5 |
| `APauseLosesNothing` | That the process holds again after the pause | Passed 5 of 5 |
| `BridgeGatesTest`, `KeyedTunnelGatesTest` | That each frame is logged | Passed 5 of 5 |
| `restore_of_readded_chain_accuses.py` | It adds the chain again before it reads, so it saw no verdict of the restored chain, which is what N343 accused. It now reads the incidents too. | Passed once |

## Rightly changed

| Change | Judgement |
|---|---|
| The kernel's tests of the brake, the lines, the pace and the hold threads are gone | They went with their code. What replaces them allows no loss where the old ones allowed some, and so do `live_check` and `watched.sh`. |
| Floods behind a held frame have 2,000 to 10,000 packets, not 20,000 and more | A spell now ends at a count, and the tests go on until it has. |
| Nothing is held beside generic XDP, and chains in one train wait for each other | Those cost coverage and delay, on purpose, and the manual says so. No test bounds such a wait by the smaller `max_delay`. |
| After a restore, every tenant's read of earlier time says `lost` | Forced. Nobody can know whose chains were added after the backup, and this is the cautious answer. |
| Plain copies, and a majority that is seeded again, wait for the operator | That costs time, and is past the faults that the promises cover. The tests still want every kept verdict. |
| A restore may lose packets while an inline tap restarts | The new incarnation needs that restart. None may be lost before or after. |
| The simulator's restores in place are gone | Weaker, and left. `Salvage` applies a log's tail, but only a real-time test covers that, and need not stop at the moment when only the leader has applied a verdict. |
| A removed chain may take 3 s a hop longer to retire | It now delivers what is inside (N916). |
| `check-export` exits 3 on `INCOMPLETE`; alerts' windows are 3 minutes | On purpose (G18, G31). The drill's times doubled with the rules' waits. |
| K67's test wants the unheard nodes named, not a refusal by a node that cannot have heard | That is the rule which was asked for. |
| A bug's script may exit 77, which skips it | Only two do, after a probe of the kernel. `make test-unskipped` fails on a skip. |
| `link_injects_past_a_point.py` (`c6fae642`) | It wanted one unknown verdict over the injection, and now wants every block of that time unknown. That is stricter. |

`TapServer.LosesNoPacketBetweenAChainsRemovalAndItsHeirsStart` failed 4 of 4 runs after `1fda54e8`, which had deleted what it guards. The test stayed, and its author put that code back.

## Floods that were paced after one failed

Three flood tests of `GatesTest` were made to keep under 900 packets on their way, after one lost up to 3,868 on Linux 6.1 in a starved emulator. **The reviewer did not agree.** Nothing shows that the test was wrong:
a flood with no holds was not tried there, and a long release is one way to start that loss. So the reviewer had them paced only before Linux 6.5, and filed [N1391](bugs/N1391-local-flood-on-old-kernels.md).

## Deciding by counts (to `13b835b2`)

The reviewer read the changed hunks of tests/verify, tests/bugs, tests/captures and lab/rig, and those that remove a line from the witness's and the permissions' tests. It did not read the new tests of tests/decide, their generator, oracle or
planted bugs, nor `recovery_test.cc`, `changes_test.cc` and `extras_test.cc`. It did not check that each entry which was closed has a test that shows its bug.

These were too loose. Stricter forms were run, added no failure, and are in.

| Test | Too loose | Stricter |
|---|---|---|
| `KeepaliveStory`, `Stream::told` | Any deed could have a sequel, so a plain drop could be told twice | Only a modification or a reroute has two halves |
| The histories' reference | One deed could have any number of sequels | No more findings and sequels than halves |
| The tests of N701 and N706 | Their entries rest on the block not being vouched for, which nothing checked | They check it |

These objections went to the authors.

- A packet that leaves a NAT twice, 7 s after a new permission, was an `inject` and is now only in doubt. The old code shows that the evidence can tell, so that is now open as N1260.
- The tests that new settings do not free a NAT to stop or to redirect are gone. The reviewer found a successor only for a new key, and none for a new permission. `53f052fa` holds a NAT to its translations there, with a test. Sequence offsets still have none.
- Two tests of held packets moved from 32 s to 34 s and 37 s. The core waits 33 s there, which its author says that the manual states.
- The reference objects to 22 histories, which are skipped as N1221, and that had no entry. Run one by one, 12 were a deed untold, 8 a finding in the wrong block and 1 a wrong kind or hop, and 1 passed. It has an entry now.

Old tests that counting does not meet became expected failures, each with an open entry and a weaker bound that still holds (N1220 to N1223). The classes `OTHER` for N1220 and `CAUTIOUS` for N1242 are agreed.
N1260 is `CAUTIOUS`, as N750 was. The reviewer first asked for `WRONG`, having misstated N750's class.

These are weaker, and within the requirements.

| Change | Judgement |
|---|---|
| At 1,000 packets/s, 97% of deeds must have their true kind first, not all | The rest list it, and are counted once. Counts cannot order a drop and an injection in one connection. |
| A drop beside a replay is a plain `modify` | A drop beside a forgery always was. It loses a true alternative, but accuses the right hop. |
| A modification among a tap's losses, and a reroute just before the tagger's restart, may be told second | The true kind must still be listed. |
| After a move, the verdicts must pass the reference, and need not be the same as without it | Promise 7 asks no more. |
| The reference no longer wants an overtaken packet decided in 1 s; a new key may add 0.1 s to the usual lag, up to 2 s | The rule now needs three later packets. Other tests keep the 2 s. |
| Where a witness misses packets, the floor on the clean share is on the stories' mean, not on each | One seed fell under it, and was not tried on `207f277`. No story may have a finding, as before, and no coverage is promised there. |
| The first 1.4 s after a gap may be unknown | Vouching there was N975. |
| What a trimmed checkpoint has forgotten is a sequel | It is still shown, and the totals are exact. |
| Among a NAT's lookalikes, a drop may have no name, and its block be unknown | Promise 3 allows it. Each drop must still be told once. |

## Proofs of limits

| Bug | Judgement |
|---|---|
| N701, N706 | Agreed. An honest queue that is one period longer for that time leaves the same logs, and the harmed block is not vouched for. |
| K51 | Agreed. Some of the tagger's log always dies with it, promise 4 excuses that, and it gets a record. |
| N975 | Agreed that what is left is K3. |
| K47 | Agreed: a changed port is the same on the wire as a drop and a forgery. But it counts as two packets, so the manual may not say that the counts never exceed the packets harmed. |
| K31 | Not agreed. The proof needs a period within the hop's limit, and logs that cannot show the stream drained. Nobody has shown that of its seven seeds, and seed 5163 was told until this product's allowance for clocks grew by 2 ms. |
| N595 | Not agreed. The proof is sound, but by the entry's own account 0.25 s of the standstill is not forced, and the product accuses there. |

## A sink that listened too late

G4's script once counted 3,999 datagrams of 4,000, though the exit had logged them all. Its sink and its sender started together, and now the sender waits for the sink, in four scripts.
A reviewer (a model) agrees that they are as strict. With 3 ms planted before the sink's `bind`, the old form lost the first three datagrams and the new one none. The failed run did not say which it lacked, so that cause is likely and not proven.

## Limits of capture files

A developer (a model) who wrote none of these proofs ran their scripts, with and without the trigger.

| Bug | Judgement |
|---|---|
| N580 | Agreed. The script now builds the honest queue's file too, and the two are equal. Unknown is no answer here, since any stream of copies whose delay moves by a period has this evidence. The manual now says that the two deeds may be any distance apart. |
| N772 | Not agreed as it stood. The files are the same, but the product vouched where it could doubt: 96 to 4 is no ordinary spread, and it already doubted 95 to 5. Nor did N683's capture need that much, since it was spread evenly by pairs of hosts. That is mended. Agreed for even spreads. |
| N778 | Agreed. The answer is the cautious one. The manual did not state this side, and now does. |
| K10 | Agreed for what a link does to all its traffic, which is named in the result. The rest was no limit, and is mended. |

## Tests changed after the switch to counting

A tester (a model) who wrote none of them read the changes from `acd0596d` to `65d76beb`. It ran only the live check's plants, and the scripts of N772 and N778.

| Change | Judgement |
|---|---|
| The live check let a period hold any one further stretch of the list | **Not as strict.** A gateway that ignored `since` and `until` would have passed. The stretch must now lie within 11 s of the period unless a fault is between them, and a new plant shows it. |
| The scripts of N6, N343 and N1390 got four cores after they failed under load | **Not agreed.** That changes a fault test's timing, and their author did not trace the failures. Only N343's has an explanation, the script's own small socket buffer. The assertions are the same. |
| The simulator excuses failed sends, a stream that reaches a gap, and a NAT's lookalikes | Weaker, each with two histories and a planted error. The stream's block must be unknown. |
| A finding among copies may be about half of an act on its link | Weaker in kind, stricter in count. `turns_up` has no bound in time but the group of copies, and no planted error. |
| A period may hold 2 s more before it, 5 s more after it, and a backlog | Weaker, as the manual now says. What a period must hold is tested harder, and a backlog must not show in a period that does not touch it. |
| A late stream with `last` now also gives one older incident | Its author did not list it. Nothing that was wanted may be missing. |
| F80 tries 100 attachments, not 1,000 | Enough, since the fault showed in 44 of 60. |
| Kernel tests add `clsact` first | As strict for filters. `RemovesWhatADeadProcessLeft...` now runs only that way, and has no twin for tcx. |
| K24 and merged IPv6 fragments compare aliases | Agreed. Linux has destroyed the ids. |
| F19 sends one connection, not seven | As strict. The fault does not depend on flows, and the chain must now have moved. |
| Expected failures that now must pass; the kernel tagger's excuses, deleted; `random_copies.py`; N1035; UFO | Stricter |
| Tests of the `uncut` lapse, and K46's expected failure, deleted; a released incident's `summary` is not compared | Agreed. The code is gone, K46 is a limit, and the findings are still compared. |

| Bug | Judgement |
|---|---|
| N1500 | The class CAUTIOUS is right: blocks are unknown, and its test asserts that nothing is accused. It is still a regression from `207f277` that is kept as an expected failure. |
| N772 | The narrower rule is agreed. A link that diverts an eighth of the connections to one stranger still reads clean, with the habit named, and the manual gives that threshold. |
| N380 | 260 s is agreed as the bound of the permission `reject`, which the manual states. It is not a limit of the evidence: a witness could remember for longer, and a function whose timer is set higher is accused. |

Not checked: new test files, the harnesses' move to `tests/testbed`, `tests/decide/core_test.cc`, `tests/fuzz`, the tests that replaced `ClockSteps` in `tests/ledger`, and whatever changed after `65d76beb`.

Since this review, their authors have put the three scripts back on one core, bounded `turns_up` outside streams, and added the test for tcx. The reviewer ran none of those.

# From `65d76beb` on

The reviewer is a model, and wrote none of this. It read each hunk that alters or removes a line under tests/, lab/rig and lab/cluster_sim, up to `d6b50d01`. lab/check and lab/faults had none.
It built and ran nothing, so every judgement is from reading.

## Entries

| Bug | Judgement |
|---|---|
| N1425 | CAUTIOUS is agreed. Both cases are unknown, and nothing is accused or vouched for. |
| N1441 | **TEST is not agreed, so it is WRONG until it is traced.** The core means to say nothing of a plain late arrival (`is_no_news` in `Teller::tell`), and the manual says that one is not also an injection. So a hold alone does not explain a sequel with `modify` first, on whose kind tenants are told to alert. A gap nearby may, but nobody has shown one. Giving every hold a second half would hide the difference. |
| N1560 | **Neither fixed nor a limit, so it is open again.** Its last paragraph is its title's symptom with a smaller step. The two histories share the group's log, but not the evidence: a follower that stayed up has measured the outage on its monotonic clock. Where none did, there is a cautious answer, which the fix already gives for a larger step: let the period reach up to the change of leader. The product leaves verdicts out instead. The script with a step of -15 s should show it. |
| F58 | **Open again, as WRONG, for the row in docs/internals/deciding.md about a packet from before the chain began.** The logs are indeed those of an injection, but the answer accuses. A function with `may_drop` may hold a packet for 30 s, so an honest history fits, against rule 2 and promise 4. The cautious answer is 33 s of doubt, as after a witness's restart, and `dbd81685` took it out. By [its own account](a-chains-first-seconds.md), a paused function that gets no new packets is accused too, which is F58's story with a longer pause. F58's first fix also allowed only 3 s, so we do not call this a regression. |

None of the last three has a test that is expected to fail. The two wrong findings at the end of [sweeping-seeds.md](sweeping-seeds.md), in seeds 9106004659 and 9006004067, have no entry, and need one.

## Not agreed

| Change | Objection |
|---|---|
| `RestartCost` lost its mean of under 1.4 s when that failed at 1.43 | The test was right, and 1.4 s is the aim. The miss is told honestly, but has no open entry, and every tap could now worsen to 2 s unseen. The assertion should come back. |
| The live check lets a sequel tell any deed | The manual allows that only where it may be another deed's half. The check asks for no such deed or trouble, and only tallies the cases. A product that counted nothing and showed only sequels would pass. |
| `is_lost_in_a_stream` | It takes any trouble, even the harness's own lateness or a far tap's, and comes before `excused_by_a_far_tap`. It does not end when the stream pauses for 3 s or is overtaken. The product's own run of unvouched blocks sets its reach. No plant covers it. |
| Any block of unknown contents is dated by `last_time` in `check_saved` | Only open records were. The product thus picks which of its blocks the check of promise 5 skips at an outage's start. The loss is small, and no plant covers it. |

The live check's last run missed two plants, `hold_packets_longer` and `leave_out_an_incident`, and no run was free of violations. Until those are traced it does not show that the promises hold.

## Agreed

| Change | Judgement |
|---|---|
| A period's further stretch must lie within 11 s, unless a fault is between | Stricter, with a plant. But any fault of any node, and the 10 s after it, lifts the bound to any distance. So it bites only in calm runs. The manual says 3 s before and 5 s after. |
| One sequel as a modification's or reroute's second trace; incidents count sequels | Stricter, since sequels were ignored. `match_overdue_reroutes` is still there, though, and still allows two counted findings for one deed. |
| A stray among copies; a policy drop 1.5 s away, not 5 ms; a new chain's first record; a nameless finding in a connection's block | Weaker, as the manual now says. It says 1.5 s later, and the check allows earlier too. The first record is allowed for inline chains too. |
| The simulator lets a reroute tell of an altered copy, and `may_be_only_extra` | Agreed for the stated histories. Neither lets a false finding pass. Both are wider than their proofs, which need a changed envelope or a lapse with count to spare, and neither has a planted error of its own. |
| `turns_up` is bounded outside streams | Stricter, with a planted error |
| A record that reaches half an hour ahead is cut | It mends the checker's sums. It does not ask whether a clock stepped, so it would also hide an end that is wrongly far ahead. |
| `Lagging` trusts a token past 30 s while a verdict group is heard | On purpose. The old limits hold with all groups cut off, and withdrawal has its own test. |
| N6 floods until the socket overflows; N6, N343 and N1390 lost their extra cores; N1220; `PullGateTest`; `RemovesWhatADeadProcessLeft...`; N595's `Sleeps` | As strict, or stricter |
| `WithoutItsDevices...` uses unusual frames | On purpose, and ordinary ones have their own test |
| Earlier: `core_test.cc`, `judge_test.cc`, `trial.cc`, `maybe_blocked`, tests/fuzz, the sink in `routed.py`, and `link_talk` in `real-functions.toml` | They follow changed interfaces, or mend the harness. `trial.cc` skips a handoff whose saved state is empty, without checking that the core was too large to save. |

Not checked: new tests, the move to `tests/testbed`, whether `TimeIndex` and `Calendar` cover all that `ClockSteps` did, the tests of capture files, and N1480's class. The earlier excuses in `lab/rig/audit.cc` were not read again.

## N244 and N1390

A model that wrote neither change read both, ran nothing, and agrees.

| Script | Change | Judgement |
|---|---|---|
| N244 | It adds `clsact`, since a tap now uses tcx where there is none. | The fault and the assertions are the same. It does not remove a tcx program. |
| N1390 | At 20 packets a second it asks for vouched blocks on both sides of the restart, not for a clean one. | Any finding still fails. But the manual's 99% at that rate does not explain no clean block in 1 of 12 runs on a loaded machine, and that is not traced. |

## The failover check

A model that read the change agrees that strays and blocks are each compared in their own order, since no promise fixes a stray's place among blocks. Another refused a second change: see [N1564](bugs/N1564-handoff-changes-findings.md).

## The changes after 2efbac66

A model that wrote none of them read them, and ran nothing.

| Objection | Smallest mend |
|---|---|
| The simulator's new draws (`can_carry`, `jam`, `carries`) gave every pinned seed another story. K39, N1240, N1242 to N1244, N1401, N1404, N1421, N1422 and N1424 name no other test. | Leave those draws out for pinned seeds. |
| The live check's plain tagger moved from `rx` to `tx` after two runs with late verdicts. That changes a failing workload, and no plain tagger that cannot hold is left. | Keep one at `rx`. |
| `is_in_a_doubled_shadow` excuses an injection after any lost log. The manual also needs a busy chain that moved. | Ask for `TRIMMED_RATE`, and add a plant. |
| `Pilot_everything` now waits for health between kills, and allows findings during them. | Keep the old loop too, with no deeds. |
| N1480's test lost its `rx` case, where the bug does not show. | Restore it, and demand order there. |
| N1563 is `fixed`, but a witness's death and one policy count are not traced. | An open entry for them. |
| N1684's fix clears the pool's policy drops, but not its policy sends. | Clear both. |

| Agreed | Remark |
|---|---|
| `Firewall.F58_*`, the scripts of N384, N444, N961 and F38, `Feed.FindsByTimeAndById`, `Calendar.N1560_*`, `Freeing.*`, `Agent.LearnsOnlyWhatConcernsIt`, Geneve's port, `LiveCluster.*` | As strict, or changed on purpose |
| `Shedding.N1220_*` | A failing limit was replaced, but by a lower one in bytes, which the first bug would still exceed. |
| lab/check for N1441, N1680 and N1682; the bulk rig; the live check's other changes | Each is bounded by its stated history. |
| The other changed tests and rigs | They follow interfaces, or only add. |
| N1560, N1564, N1683 and F58, as WRONG and fixed; N1563 and N1680 to N1682, as TEST | N1681's cause is inferred. N1442 should be TEST, since its verdict was right. |
| The proof in [reads-without-group-0.md](reads-without-group-0.md) | It holds once reads must outlive group 0 for any length of time. That is our choice, and the old 30 s rule was the other. |

Not read: the replacements for N1425's test and `Pilot_reverse-path`, and the stations' code for N1442 and N1681.

It also read keys, scopes, signing in, `chain check` and the uses of freed chains. It found no route without its scope, and no way into another tenant. It did find these:

| Where | What |
|---|---|
| `sign_in/id_token.cc` | Nothing checks `alg`. For HS256, cjose 0.6.2.1 hashes as many bytes from its RSA object as the modulus has. So a tenant's provider can make a gateway read far past that object. |
| `tenant/api_report.cc` | A chain that is freed during a report is read through a null pointer. |
| `control/directory.cc` | A backup holds each session key, and so makes `admin` sessions of any length for the live cluster. |
| `sign_in/api.cc` | Anybody can fill a tenant's 32 places for signing in. |

Another model, which wrote none of them, agreed to the classes of N1564 and N1620, to N1760's changed assertion, and to the new bound of `Shedding.N1220_CostsLittleMemory`.
Of the review above, the sign-in's algorithm, the report's crash, the doubled shadow, the quick kills and the order at `rx` are mended. The pinned seeds skip the new draws, but any change of messages moves their faults, so they may no longer play their bugs.
It also agreed to N1686's class, which is N1480's.

## The checker of 8e2ad8fc, and two classes

A model that wrote none of them read them, and planted three errors.

| What | Judgement |
|---|---|
| The five allowances for N1801 | Agreed for the stated histories. The requirements excuse copies without a bound, and let a drop in an unbroken stream wait. None lets a false clean pass. |
| Their width | **Not agreed.** All three plants passed: [N1950](bugs/N1950-audit-wider-than-its-proofs.md). |
| `ReplayedKeepalive.*` became `AuditedKeepalive.*` | The same three cases. One now asks that the errors contain the expected one, not that it is the only one. |
| N1890 as CAUTIOUS | Agreed. Promise 4 allows it in so many words, and the blocks are of unknown contents. |
| N1802 as CAUTIOUS | Agreed for the unknown blocks. The range that counted another log's block was WRONG, and e32ab8ec mends it. |

Not read: the checker's later changes, in e32ab8ec, 2468c657 and 5ef406c1.

The same model mended two objections to the live check, and nobody has checked that. `tagger-2` is at `rx` again. A doubled shadow now needs a time that is not steady, and has a plant. Any fault still counts as a possible move.

## The last changed tests, and three classes

A model that wrote none of them read the changes. It planted no errors.

| What | Judgement |
|---|---|
| 221cc261, `LapseRecords.N1601_AreMadeForALapseThatComesAfterALaterOne` | Changed on purpose, and it still catches a missing record. It now bounds the record's start, but nothing in it bounds the end. |
| b4173cb7, `BalanceTest.N1620_*` | Stricter. The counts are the same, and two new tests keep a true bypass told. |
| 74b60dc6, the live check | Stricter. The excuse is narrower and has a plant. |
| 2468c657, `Departures::first_unjudged` | Agreed. It delays settling, and every packet still needs a verdict. `most_overtaken_` never falls, so the delay lasts for the run. |
| 5ef406c1, the faults' dice | As strict. No check changed, and pinned seeds keep their draws. The other seeds play new faults. |
| `is_covered` in the provider's pilot | Looser, with reason: a function's own packets pass no tagger. This share no longer notices if too many are counted as such. |
| `keys_check.py`; `leak: 0` in `history_test.cc` | Stricter; as strict. |
| N1950 as TEST | Agreed. All three are in the checker. |
| N1951 as LATE | **Not agreed as argued.** The API's manual says that every block older than `age_ms` has its verdict, with no exception for `behind`. So it is TEST if the check dated the packet wrongly, and WRONG if not. |
| N1952 as TEST | Agreed for now, since the entry shows no harmed block vouched for. The second case is untraced, and is WRONG if the block's count is meant to be exact. |

Not read: the changes to the pilots `congestion` and `reverse-path`.
