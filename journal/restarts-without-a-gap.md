# Restarting a tap without a gap

**The problem.** An upgrade restarts the taps of 6,000 servers. Each restart made every chain that crosses the server `tap_blind` for about two seconds, with an incident.
A typical server has 7 chains of its own, and witnesses 20 of others.

| Option | Why not |
|---|---|
| Let verifiers read to the end, then stop | It saves only the last poll. The program takes 0.3 s to load, and a gap of any length costs its blocks and 400 ms of shadow. |
| Leave the old program running, and let the next process read its ring | The new version would have to read the old one's ring. And to open another's map takes `CAP_SYS_ADMIN`, or a mounted bpffs. |
| Attach both programs, and cut the logs at an agreed time | A frame can meet one before that time and the other after it. It is then in both logs or in neither, which reads as a deed. |
| Fork, and execute the new version in the parent | It keeps the process id, but the child has none of the threads. |
| **Start a second process, which replaces the program in place** | Chosen. |

Linux replaces a tc filter's program, and a tcx link's, in one step. So each frame is in exactly one of two rings, and each version reads its own.
The link's descriptor goes over a Unix socket in the node's folder. `membarrier` then waits for the old program's last runs.

The successor **continues the same logs**, with their ids and run numbers. We first meant to begin new logs that say that they continue, as with new settings. But a reader believes that only within one session.
This way verifiers needed no change: they see a lost session. The logs travel as the answer to a pull, so there is no second format to keep compatible.

Whatever else a chain's witness remembers is not passed on: ties, trailers and chatter inside the function, a former key. Such a chain gets an ordinary restart, and so does every chain if any step fails.
So does a side with two hooks. They change hands at two moments, so the successor's first frames may be earlier than its predecessor's last, and a log's times must not fall.

**Measured,** once each, on three shared cores: `bench cluster --attach kernel --rate 4200 --chains 7 --servers 1 --seconds 10`, with all three witnesses and the exit restarted at once.

| | Clean | `tap_blind` | `timing_noise` | Slowest verdict |
|---|---|---|---|---|
| Killed | 30,462 | 9,008 | 94 | 1.6 s |
| Handed over | 40,036 | 0 | 877 | 1.6 s |

The noise was not traced. Four programs were loading on the cores that also played the links.

**Not built: the tagger.** Its open blocks have MACs that are yet to be carried, and frames wait in its queues. So a server's own chains still pay for an upgrade, and the chains that it only witnesses do not.
With all five taps in one process, the same run had a timely coverage of 74% when they stepped down, and 71% when they were killed. That is 2.6 s against 2.9 s, of which 0.7 s had no tagger.
