# N5201: About one simulated seed in 1,000 fails with `finding_missing`, since the checker does not know N3381's limit.

Status: fixed
Class: TEST

**Found by.** A developer (a model), while fixing [N4663](N4663-one-machine-bears-itself-out.md).

**How it showed.** On b1382851, `simulate --seed 592` failed, alone of the seeds 201 to 1,100. Its verifier had logged that a clock may have stood still, and three injections got no finding.
With that fix's first version, whose calls draw other dice, seed 47 failed so. There one tap of five had not restarted, and the ledger gave no age: that is [N3381](N3381-fast-clock-and-ledger-down.md).
Seed 47 passes now that followers ask a new leader the time at once, but that moved the dice again, so it proves nothing.

**Cause.** The checker excuses a missed deed only near a tap's own trouble. It would have to know which taps had restarted, and that the ledger's leader had too.

**Fix.** [N6300](N6300-doubted-backlog-outlasts-the-audit.md) taught it the taps. That knew only each tap's last restart, and did not ask about the ledger.
It now knows every restart, and wants a claim within the gap for which the ledger gave no checkpoint's age. Only verdicts that were saved after that claim may plead it. The gap's end is still the product's own word, up to the calm's start.

**Test.** None of its own, since each change of the nodes' calls moves the seed. No seed of [the sweep](../a-hundred-thousand-seeds.md) failed so.
