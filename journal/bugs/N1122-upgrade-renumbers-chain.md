# N1122: a replica gives a chain another id after an upgrade

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** On an unreleased build, a backup was restored, and a chain was added while a tap was unheard and a ledger node was down. After an upgrade that node came to lead.
Chain 1 was now chain 1001, and its verdicts were gone.

**Cause.** The fix of [N1034](N1034-restore-reuses-id-before-tap-is-heard.md) changed what a command of edition 1 does. The node applied the stored command by the new rule.

**Fix.** Commands are now of edition 2, and only those skip ids.

Four other recent changes were read for the same mistake. None changes how a released version's entries are applied, and a released replica refuses this one's replication protocol.

| Change | Holds only for |
|---|---|
| A blackout after an earlier one (N1032) | Pages of version 3. The releases wrote 1 and 2. |
| `exit_is_next`, `old_path_only` | Commands that have those fields. |
| `original_hops`, `tap_lost` | Edition 1 and later. The releases wrote 0. |

By that reading, the first and the last can still make replicas differ in an upgrade from an unreleased build that wrote page version 3 or edition 1. That was not run.

**Test.** `Commands.AStoredCommandOfAnEarlierEditionSkipsNoIdsAfterARestore`. `tests/bugs/clients/upgrade_renumbers_chain.py` shows it on the real programs. It is not in CI, which lacks the earlier build.

**Cost.** None known.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
