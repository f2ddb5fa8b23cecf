# N8022: A stream of several heavily harmed chains is cut off while its client reads.

Status: fixed
Class: OTHER

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** A follower of eight such chains was closed within a second.

**Cause.** Six reads of the backlog, of up to 8 MB of JSON each, were written at once, and a connection is closed at 8 MiB.

**Fix.** Each such read gives the stream under 1 MB, and the rest is read again.

**Cost.** A backlog with many findings is read from the ledger up to ten times.

**Test.** `tests/bugs/clients/stream_of_harmed_chains_is_cut.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
