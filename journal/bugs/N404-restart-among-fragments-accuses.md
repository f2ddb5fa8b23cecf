# N404: after a witness's restart, a normalizer was accused for as long as fragments flowed

Status: fixed

**Found by.** A tester (a model).

**How it showed.** Datagrams of two fragments passed unchanged in 0.5 s. After a restart, about 1,000 packets read `modify`, `drop` or `inject`, up to
the run's end.

**Cause.** A fragment that entered before the restart was tied, as an altered piece, to a later datagram of its connection, and used that up. That
one's own fragment then took the next.

**Fix.** While unseen packets may be inside, a fragment with other bytes is not tied to a packet with another id. It is left untied, and the verifier
judges it as any other.

**Test.** `tests/bugs/verdicts/restart_among_fragments_accuses.py` and `Misses.AnUnseenFragmentUsesUpNoOtherDatagram`.

**Cost.** For up to 4 s after a restart, a fragment that is both renumbered and altered may read `inject` and `drop` in place of `modify`.
