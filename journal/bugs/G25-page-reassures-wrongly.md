# G25: All chains, and a search that is scrolled down, can reassure wrongly

Status: fixed
Class: WRONG

**Fix.** The address of All chains holds when its harm began, as a chain's did. The "Behind" badge stays in sight, and a list whose reads fail says that it is behind.
All chains uses the chain view's rule for lasting doubt, and also warns of a busy chain with under 90% confirmed in the last two minutes.

**Test.** `test_a_link_to_all_chains_shows_its_harm_later_too`, `test_a_stall_shows_however_far…` and `test_a_jammed_chain_is_not_green` in `tests/cli/page_claims_check.py`.
