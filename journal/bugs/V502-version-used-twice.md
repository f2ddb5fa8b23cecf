# V502: `--if-version 1` overwrote another's confirmed change, if that put the chain live or added it again

Status: fixed
Class: LOSS

**Found by.** An outside tester (a model), on 144d76e4.

**How it showed.** Two workers read a staged chain at version 1. Each put it live with an edit and `--if-version 1`. Both were told that they had succeeded, and the first edit was gone.

**Cause.** Going live adds a new chain under the same name, as does adding one again. Every chain begins at version 1, and the check compared only that.

**Fix.** No name has a version twice. A chain whose name may have been used has its id in its `full_version`, as in `1@17`; ids are never reused.
That is so if a record has the name, if any of the tenant's chains has been freed, or after a restore, which may have lost one. It is decided once, as the chain is added. An empty `if_version` still checks nothing, as the API's description now says: [to refuse it](N8044-old-apply-fails-at-new-gateway.md) locked out 0.7.0's command line.
[The decision](../repeated-commands.md) says why the number itself does not go on.

**Cost.** Two fields of edition 6. Replicas must all answer alike, so it holds for chains that are added after `upgrade finish`.

**Test.** `Versions.V502_*`, `*VersionsOfARemovedChain.V502_*`, and `tests/bugs/site/if_version_overwrites_anothers_change.py`, also with `--readd`.
