# V503: An abandoned invitation was saved after a later one, and voided the token that the client was given

Status: fixed
Class: WRONG

**Found by.** An outside tester (a model), on 144d76e4.

**How it showed.** A client gave up on a paused gateway, and got a token from another. The first woke and saved its invitation, so `join` was refused.

**Cause.** `OperatorApi::record` did not tell `Client::submit` whether its caller still waits, as `OperatorApi::submit` does. Those two are the gateway's only ways to give an operator's command.

**Fix.** It does.

**Test.** `tests/bugs/site/abandoned_invite_voids_a_later_token.py`.
