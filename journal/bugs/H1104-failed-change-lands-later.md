# H1104: A change that got a 503 is made when the gateway's link mends, over later confirmed changes, so it erases verdicts and ends a confirmed token.

Status: open
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** replication.md, "Reads and retries": "`GroupClient` retries until it has a definite answer or 5 s have passed." api.md: "After a 503, try again or use another gateway." Promise 5.
- **What happens.** One gateway is cut off from the ledgers. A short retention time and a token's rotation each get a 503, which does say that the change "may or may not have been made". Through the other gateway the operator repeats the rotation, sets `forever`, and reads both back 5 s later. The link mends, and both old requests are applied. Every verdict that was shown is erased, and the confirmed token gets 401.
- **Cause.** `Channel::close` (src/net/channel.cc) leaves unsent bytes with the kernel, which goes on sending them: `ss` showed the socket in FIN-WAIT-1 with 530 bytes. Group 0 applies a command of any age.
- **Runs.** 6 of 8 cuts of about 10 s. The script tries up to four, and showed it in 3 of 3. One cut of 65 s did not show it. 207f277 has it.
- **Fix.** Give each command a deadline or the revision that its gateway knew, and refuse a late one. Reset a lost link with `SO_LINGER` 0 too.

**Test.** `tests/finds/ledger/failed_change_lands_later.py`, which is expected to fail.
