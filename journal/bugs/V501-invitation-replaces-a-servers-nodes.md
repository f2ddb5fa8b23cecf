# V501: Inviting a server again replaced all its nodes, so that its inline chains stopped at the next restart

Status: fixed
Class: HARM

**Found by.** An outside tester (a model), on 144d76e4, by following install.md.

**How it showed.** `server invite s1 --nodes ids-s1=witness`, `join` and a restart each exited 0, and then none of the chain's packets arrived. A plain `server invite` of a listed server did the same, since it made up four new names.
The tester saw it in 5 of 5 runs (not our own).

**Cause.** The gateway took the asked nodes for the whole server, and `join` made them the machine's only ones. Leaving out `--host` or `--capacity-pps` changed those too, and then `join` dropped all that the operator had added to a node's settings.

**Fix.** An invitation only adds. [The decision](../repeated-commands.md) has the options.

- The gateway first asks group 0's leader what the server has (`nodes_of_server`), and keeps each node with its host, port and capacity (`invited_holder`).
- A restore keeps joined nodes, so that still works after one.
- Group 0 refuses an invitation that would move an inline tap with chains.
- A cluster can know less than the machine, as after a restore from before the join. So `join` reads the taps' own caches, and refuses a token that leaves out a tap with chains, or moves an inline one.
- A node's added settings stay when its host, port or capacity changes.

**Cost.** One read of group 0 for each invitation. A default port now skips those that are taken, so `--nodes exit:7100,tagger` is no longer refused; `join_check.py` now gives both ports, to check the same refusal.

**Test.** `InvitedNodes.V501_*`, `Joining.V501_*`, `tests/setup/join_check.py`, and `tests/bugs/site/invite_to_add_a_node_drops_the_others.py`, also with `--listed`.
