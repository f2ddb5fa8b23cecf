# N8090: A guest that stopped lost the `switched` label for good, if a neighbour went on using the same server

Status: fixed
Class: WRONG

**Found by.** An outside tester (a model), who tried Q32's fix. That brought it, and it was never released.

**How it showed.** One server sent to two guests, and one of them stopped. None of its 600 lost packets had the label, where 0.7.0 gave it to 548 (the tester's runs).

**Cause.** An answer's service was its sender, and the guests were its clients. The neighbour's packets then showed that the link still passed that service.

**Fix.** Whoever receives may stop, so an answer's service is of one receiver.

**Cost.** [N8099](N8099-answers-to-half-of-the-clients.md), which 0.7.0 has too.

**Test.** `Refusals.N8090_*`, and `tests/bugs/core/stopped_guest_loses_label.py`.
