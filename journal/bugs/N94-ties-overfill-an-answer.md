# N94: a backlog of a NAT's ties could make an answer too large ever to send

Status: fixed

**Found by.** The engineer (a model) who was mending F32, by reading. It was not shown on a live cluster.

**How it showed.** A witness counted a run as 13 bytes whatever its ties, so an answer could hold 80,000 full runs. About 10 s of
a busy NAT's backlog would pass the 32 MiB limit on messages, and each retry would be larger.

**Cause.** `rough_bytes` was written before ties, and left them out.

**Fix.** The weight of F32 counts them, and a run closes at 32,768 ties.

**Test.** `AnswerCheck.ABacklogOfTiesComesInAnswersWithinTheLimit`.

**Cost.** None.
