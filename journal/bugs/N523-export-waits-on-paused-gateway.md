# N523: `export` waits two minutes on a gateway that falls silent, with a healthy one named

Status: fixed

**Found by.** A tester (a model).

**How it showed.** A gateway was paused in the middle of a download. After 30 s the command was still waiting.

**Cause.** An export may wait its turn or search for long, so its limit on silence is 120 s.

**Fix.** A reader with several gateways asks a silent one for `/v1/signer` on another connection, each second. If that gets no answer in 3 s, it goes
to the next. A short limit after the header would have missed a pause before it, and would have ended a slow but healthy export.

**Test.** `tests/bugs/clients/export_waits_on_paused_gateway.py`, and `test_an_export_leaves_a_silent_gateway_only_if_that_answers_nothing_else`.

**Cost.** One small request a second while an answer is awaited.
