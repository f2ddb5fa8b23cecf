# K38: One deed in a stream of identical packets can be told as two findings

Status: fixed

**Found by.** The project's own list of known wrong answers.

**How it showed.** In 11 of 20,000 simulated seeds (the project's figure). In seeded stories, 424 of 6,000.

**Cause.** One half shows at once, as an altered packet does. The other passes down the stream, and shows when it ends. After 8 s the first
is no longer taken for its other half, or an injection would excuse any later drop.

**Earlier attempts.** In part. Findings among copies now list the true kind and hop ([two-gates.md](../two-gates.md)), and 98 of the stories are left
([copies-in-step.md](../copies-in-step.md)).

About a quarter of those were a stream that ended with copies to spare after blindness, and are mended ([loose-streams.md](../loose-streams.md)).
About a quarter of the rest went with [N470](N470-sums-add-up-out-of-step.md).

A developer (a model) tried three rules on 6,000 fresh stories, of which 64 were told twice. None was kept.

| Tried | Result |
|---|---|
| A shortfall that shows only as the stream ends is the other half of any earlier injection in its connection | Mends 10, but an injection then hides a later drop, which `Streams.AnInjectionExcusesNoDropLongAfterIt` forbids. In a lone stream the two have the same counts. |
| A rerouted copy is taken for an overtaken one before one that is only inside a slow function | Mends 3, and makes simulator seed 20000679 tell of a drop on an honest link |
| A reroute's missing half that arrives after all leaves its extra half to a later shortfall | Mends none |

About 13 of the 64 are [K17](K17-untouched-keepalive-accused.md)'s false drops beside a deed that was told once.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). A deed is counted once. A half that shows only later is a sequel, which is shown and not counted.

**Test.** `Keepalives.K38_K43_*`, which allows that one sequel.
