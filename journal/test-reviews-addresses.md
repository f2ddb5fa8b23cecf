# Review of the changed tests of addresses

By a second model, which wrote none of those changes.

| Change | Judgement |
|---|---|
| `lab/netns/watched.sh`: a false answer to ARP was a `modify`, and is now a doubt at the firewall (a69e20d2) | Right. A stale entry leaves the same logs. The script still demands the doubt, so a clean verdict fails it. |
| `played_chain.h`: every tap with points watches, and says whether a frame is astray | Right. It calls the product's own `reaches_plainly`, and changes no expectation. It reads only a tap's first point, and has no way back. |
| `Envelopes.P16_*` renamed; one more argument in `judge_test.cc` | No expectation changed. |

## The answers that were made weaker

| Answer | Judgement |
|---|---|
| A link that spoils an address is a `drop` | Right. It is still told, on the same link. |
| A false answer to ARP is `unverifiable` | Right, and it raised an incident on the real programs. It could read clean at a firewall with a later stage's address ([N4720](bugs/N4720-router-taken-for-a-bridge.md)). |
| A blocked multicast that is led round is `misaddressed` | Right. The logs are those of a flood, and the address is in the digest. The rule covered too few copies ([N4722](bugs/N4722-broadcast-flooded-to-many.md)). |
| A frame that is flooded to the exit went untold. This one was not listed. | Wrong. K28's script failed, and is unchanged ([N4721](bugs/N4721-bridge-accused-of-a-flooded-frame.md)). |

## Tests that were not seen to fail

These were read, and not run against a mutant.

- The first RARP row, `Commands.P8_*` and `Causes.WhatASwitch*` expect what the old code could not give.
- The second RARP row, `Switched.NoOtherHop*` and `Addresses.P6_ButMayNeither*` guard against excusing too much, and compare whole lists. They would pass with the feature gone, and their neighbours would not.
- `Switched.OnlyAPacket*` changes one input at a time from a case that is labelled. It did not vary the connection, which hid [N4723](bugs/N4723-new-key-unlabels-a-migration.md).
