# Reviews of the last wrong answers' fixes

A reviewer (a model) that had written none of these fixes read each, and tried it. It mended what it could, and nobody has checked those mends.

## The fixes

| Bug | Verdict | What was tried or found |
|---|---|---|
| N4607 | Fixed | By reading: shared blocks, a tcx list that empties, a replaced program. The XDP link that is left needs the trusted server's root. |
| N4663 | Fixed | A container with a boot id of its own passes for another machine. Not tried. |
| N4605 | Fixed | Both assumptions hold: their histories are the same to Linux and to group 0. The script with a lost disk passed on the real programs. |
| N4606 | Fixed; N5150 is a limit | [N5401](bugs/N5401-stranger-abroad-blinds-a-port.md). A stranger's veth with a stale row's name now blinds that port unless the row has `--host-mac`. That is the price of the rule. |
| K83 | Fixed | [N5402](bugs/N5402-held-frame-skips-loopback-xdp.md) |
| N1391 | Limit | Three of its tests passed on Linux 6.1. |
| N2323 | Limit, and in part a choice | [N5403](bugs/N5403-restarted-tagger-forgets-its-limit.md) |
| N2180 | Fixed, with a limit of its own | Its script failed without the fix, and passed with it. |
| N4150 | Its rows are fixed | [N5406](bugs/N5406-count-accuses-late-firewall.md) and [N5407](bugs/N5407-count-sees-no-envelopes.md). N5100 is rightly open. |
| N5200 | Sound where packets are judged in full; N5450 is a limit | [N5405](bugs/N5405-note-without-replicas.md) |

Two throwaway tests found N5405 and N5406. Each drew a deed, a crash of a tap or the verifier, and a new key at random times, and asked only that no honest hop be accused. The authors' tests had had one of those at a time.
In the count's, 5 of 300 runs with a new key and no tap's fault told only 54 to 61 of 65 injections. Another model traced that: [N5700](bugs/N5700-count-just-after-new-key.md).

A run on nine machines gave [N5400](bugs/N5400-vanished-packet-has-one-slip.md), where the checker was wrong. Its chains that had no verdict for 42 s fit a dead witness, for which the manual says that readers are behind.

## Changed tests

| Test | As strict? |
|---|---|
| `Sleeps.AnElectionHidesNoDrop*` | Its ledger now gives an age. It must: without one the readings are a standstill's. But no story checked that the lost packets were not vouched for, and now all do. |
| `Claims.TheLedgerRemembers*` | Yes. Simulated machines had no names, which is how a reboot looks. |
| `AuditTest.Open_N4607_*` | Yes. Its successors ask for the lapse, and for sight to return. |
| `PortsTest.APortIsAbsentUntil*` | Its stranger is now a tap device, since a veth must blind. `N4606_AStrangersVeth*` keeps the old assertions for a row with its host's end. |
| `PortsTest::lose_disk` | Yes. It gives back what group 0 has, and `N4605_AnOldDisk*` has the time before that. |
| `EvasionTest`, `K83_*` | Stricter: the wait of 10 ms is gone. A bridging macvlan may now hold, and a sibling's program is tested in its place. |
| `SenderTest.HoldsLongAndGoesOn*` | Yes, at a lower rate. The old rate has its own test, of the slow start. |
| `ANewKeyGivesTheHoldsAnotherTry` | The behaviour was reversed on purpose, and both halves are tested. |
| The count's | Stricter, but for one of the old tallies' memory, which is gone. |
| `Sleeps.Open_N5200_*` | Yes. A pause is what a standstill is. |
| N4301's | Yes. The match needs equal packets and times, and `untruths` bounds silences by what was played, which it did not before. |
| N4662's | Yes. Only a flagged packet's entry is kept in order, as one ring keeps it, and the draws are the same. |
| `Checkpoint.FormatSix*` | It was right, but made its input with today's encoder. It now has bytes that ee3e5331's encoder wrote. |

The reviewer changed these itself. Two `KernelEntryTapTest`s now pull once before they wait for a hold (N5403). The expected failures of N2323 and N5450 now assert the limit's answer, and N2323's script is no longer run as an open bug's.
The lab allows a vanished packet of a spread chain one drop at each hop, where it allowed one in all.

The new tests of N4607, N4663, N4605, K83, N1391, N2323 and N4150 were not run again with their fixes taken out.

## A second look

Another developer (a model), which had written none of it, read the reviewer's test changes and the count's two memory commits.

| Change | Verdict |
|---|---|
| The two `KernelEntryTapTest`s | As strict. They keep every assertion, and their wait now has an end. |
| N2323's and N5450's | Stricter. They ask for the exact findings, where any failure would do before. |
| One drop at each hop of a spread chain | Looser, and rightly: `APacketThatWasHeldTooLong.N5400_*` has two true drops of one packet. In a spread run, one loss that is told at two hops now passes. Runs on one machine still catch that. |
| Drops told by number (f8a29fe1) | Sound. Every exit pays, and an honest packet leaves after it enters and within the limit. So the unnamed entries that are due never outnumber the exits since the hop last had none. An unlogged exit leaves one over, and its lapse has one allowance, whose time the debt's meets. |
| Names in an answer, and logs that wait (f8a29fe1) | Sound. An answer that is cut short is complete only up to its first unread run. |
| Fewer places (463084e2) | Sound. The reported place is never dropped, and a coarser one only makes the next count begin earlier. |
| The least room (463084e2) | It took twice what its comment said, since a table doubles at 1,680 entries. It is now 1,640. |

`AnyLink` and `CoarseHistories` pass with ample memory, so only `CoarseTransit.WithTooLittleRoom*` tries drops by number on an honest link, and it has no lapses.
