# V601: With one link cut, between a verdict group's leader and group 0's, no chain of that group could change its verifier

Status: fixed
Class: LATE

**Found by.** An outside tester (a model), on 144d76e4.

**How it showed.** After a verifier's death the spare was refused for 62 s, until the link was mended (not our own run).

**Cause.** A ledger node hears of assignments only from group 0's leader. One that was cut off from it kept its verdict groups, and refused each new claim by its old list. It even renewed its lease through its peers.

**Fix.** A node that cannot do a leader's job hands it over. After 1.5 s out of touch it asks its groups' members, as it did for expulsions. Each now says whether it is in touch itself, and not draining.
Once some have been so for 0.75 s while it is not, it hands each group to one that says so. That wait keeps an election in group 0 from moving every other leader too. If it wins an election later, it hands over again.

We did not let peers pass the news on. A ledger node erases replicas by that news, so it must come from the leader.

**Cost.** A field of edition 6; a node of 0.7.0 never says that it can lead. In the script the reader is current 4.0 s after the verifier's death.
`Retention.H1102_ATimeIsConfirmed*` needs a leader that stays out of touch, so its filter now drops the peers' answers too. Its checks are the same.

**Test.** `Seeds/CutOffLeader.*`, `Retention.V601_*`, and `tests/bugs/ledger/one_link_between_ledgers_strands_chains.py`.
