# N6604: after faults of verifiers, a harmed keepalive was told only as a sequel

Status: open
Class: OTHER

**Found by.** A tester (a model), once in each of [two live runs](../trying-deferred-saves.md), as `tampering_uncounted`. No tap was harmed.

**How it showed.** In seed 6601, a keepalive was led round the firewall 1 s after a verifier's cut had ended. Its block was `tampered` with `reroute` at the firewall, but with `packets: 0` and one sequel.
The last deed in its connection was 47 s earlier. In seed 6602, a keepalive was dropped while verifiers were dead, and a stray told of it only as a sequel.

**Cause.** Not traced, and ee3e5331 was not run. The verdicts are `tampered`, and the manual allows that a sequel is a deed of its own, so the class is that of [N3461](N3461-key-then-path-uncounts-injections.md).

**Test.** None. A seed does not fix a live run's timing.
