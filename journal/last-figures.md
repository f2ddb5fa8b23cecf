# This release against the last

`207f277` and `356b112` took turns on a machine of 32 cores that ran nothing else, three times each, with `bench cluster --attach kernel --seconds 10`.
Its host was contended, most in the first run of `207f277`, so that column is worse than in [an earlier comparison](cheaper-points.md#against-the-last-release). Each release ran with its own lab, and the new lab is cheaper.

| | `207f277` | `356b112` |
|---|---|---|
| Typical server: cores | 0.38, 0.27, 0.30 | 0.129, 0.138, 0.146 |
| Its timely coverage | 57, 100, 100% | 99.99% or more |
| Its packets held | 60, 20, 33% | 3.7, 3.7, 4.3% |
| Busy server: covered packets/s a core | 39,600, 44,400, 27,600 | 99,600, 95,700, 97,600 |
| Its timely coverage | 75, 81, 56% | 99.5, 98.2, 99.5% |
| 900,000 packets/s on fresh seeds: timely coverage | 3, 34, 14% | 82, 79, 75, 81, 68, 81, 80, 80, 79, 82, 81, 74% |
| Wrong verdicts there, by each release's checker | 3, 2, 5 | None in twelve runs |

These are no better than at `0f79421`: the changes since then mend bugs and overload. The baseline `ecedb3d` was not compared. Its lab has no taps in the kernel.
