# P30: The page's explanation of a block was untrue of it.

Status: fixed
Class: WRONG

**Found by.** Two testers (models) of ee3e5331, in Chromium. They found the first five. Reading every sentence of web/words.js found the rest.

| The block | The page said | It now says |
|---|---|---|
| Steered past a function by its selector | Every function saw these packets | Which function saw none outside which selector |
| Reached a function against its selector | Sent around it; assume unfiltered | Sent around it, or to it against a selector |
| Of a busy chain with `carries = "none"` | Too quiet | The setting |
| Held for 1.5 s on a link | Never came out | Dropped or late |
| `timing_noise` | Enough followed, and too few followed | One cause |
| Of a function that has one direction | Every function saw these packets | Which way it sees |
| A stray of a function's own packets | Too quiet | That no proof covers those |
| A finding with other readings | The likeliest, as a fact | That it is the likeliest |
| One packet of no known connection | Several connections | Connection not named |
| An ICMP error on a routed link | A function changed a packet | A function or a router may have |

**Cause.** Each kind and reason had one text, written for its commonest cause.

**Rule.** A sentence is true of every block that can get it. It may use the chain's settings only if they are of the block's version, and otherwise names each cause that any settings allow. An incident has `settings_version` for this if it began after the last change. Its `summary` follows the rule for selectors too.

**What lost.** Matching a finding's connection against the selector would pick one of a reroute's two causes. But a finding names the connection as the tagger saw it, or not at all, and the selector sees it after any NAT. Only the verifier can tell, and verdicts have no field for it. So at a function with a selector the page gives both causes.

**Test.** `Truth.test_P30_*` in `tests/cli/page_truth_check.py`. Each fails on the former page. Another test there fails if the schema gets a reason for which the page has no words.
