# G20: entries that were marked fixed still admitted a wrong answer

Status: fixed

**Found by.** A reviewer (a model), who read the entries.

**Fix.** A developer (a model) who had written none of them took each in turn, and ran its tests.

| Entry | It admitted | Now | Test |
|---|---|---|---|
| N346, K27 | Honest fragments are accused | Unknown, and not accused | `Pieces.N346_*`, `Pieces.K27_*`, `shifted_fragments_accused.py` |
| N371, N682 | One deed among copies is told as many | [Copies are counted](../captures-by-counts.md). One such case was left, and is mended as [N1501](N1501-drop-among-copies-told-as-injections.md). | `random_copies.py`, `one_drop_on_two_paths_reads_as_many.py` |
| N1034 | An id can be given again | Ended by [incarnations](../incarnations.md) | `restore_reuses_id_*.py` |
| N543 | A replay behind a NAT is misnamed, and the restart was not in CI | Neither | `finding_names_translated_connection.py`, `BehindANat.F113_*` |
| N72, N690 | A step, or two wrong clocks, can hide a block | Ended by [periods by order](../periods-by-order.md) | `Claims.N72_*`, `Claims.NoWrongClockHides*` |
| N380 | A function that waits over 90 s for a fragment is accused | It has 260 s | `Errors.AFirstFragmentMayBeAnsweredOnceWhenTheRestNeverCame` |
| K12 | Its test was deleted | It is back | `Restores.K12_*` |
| K87 | It was never traced | Retested: chains that a fault does not touch are on time | `faults`, as in its entry |
