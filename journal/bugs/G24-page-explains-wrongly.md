# G24: the page explains some findings wrongly, or not at all

Status: fixed
Class: WRONG

**Fix.** A block and an incident get one box for each kind of finding. The advice for a drop is one text, which states the threshold, so it no longer depends on whether the view knows
the chain's rate. A reroute's words allow for a packet that had been blocked, and `tap_blind`'s for a new key.

**Test.** `test_a_block_and_its_incident_explain_every_kind_alike` in `tests/cli/page_claims_check.py`.
