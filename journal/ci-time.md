# Where CI's time goes

**The problem.** `.ci/run` took 31 minutes on 32 cores, against a goal of 20: about 12 for the build and tests, and over 15 for the sanitizers with lint beside them (not our own run).
It also stopped at the first pass that failed, so each refusal hid the next.

**How we measured.** At b1382851, on a machine shared with seven other developers, at loads of 20 to 115. So we could not run CI whole, and measured its parts in CPU time.
The same test's CPU time varied by up to half from run to run. **The whole run's new time is not measured.** It now prints each pass's time.

## The parts

| Part | Core-seconds | How we know |
|---|---|---|
| The ordinary build, cold | 3,700 | [unity-builds.md](unity-builds.md) |
| The sanitizers' build, cold | Over 3,600 | We stopped it there, with the product built and most tests to go. A batch takes up to 90 s and 2.2 GB. |
| The fuzzers' build, cold | Not measured | It is the product and the lab's models once more, by clang. |
| clang-tidy, cold | 11,700 | 12 random files of 1,015 took 11.5 s each. On 8 of them, parsing was 65%, the matchers 14% and the analyser 20%. |
| The 3,432 tests that the sanitizers run in simulated time, without sanitizers | 1,450 | All were run. The longest 150 take 59%, and the longest one 49 s. |
| The same with sanitizers | About 10,600 | An estimate. With only the product's libraries instrumented, one simulation took 7 times as long, and the longest test 134 s. A process's start adds 0.05 to 0.2 s. |

With cold caches that is over 30,000 core-seconds, or 16 minutes of 32 cores, before the first test that times packets. Those need the machine to themselves for roughly 12 minutes more.
**So no order gets a cold run under 20 minutes.** With ccache and clang-tidy's passes warm, the computing takes about 6 minutes, and the whole should be near 20.

## What we changed

| Change | Gain by itself |
|---|---|
| All computing is one stage. The fuzzers' build and lint run at idle priority beside both builds and the sanitized simulations. | Before, each of the three builds ended in a few long compilers and a link, with the other cores idle. Not measured: we expect about a minute for each, when cold. |
| The 150 longest simulations start first, by `tests/costs.txt`. | 406 s to 339 s, in a model of 32 cores with the costs above. The least possible is 332. The longest test is in `tests/captures`, which had no cost, and so started last. |
| clang-tidy's remembered passes no longer depend on where a checkout is. | They had a source's files in the order of their absolute paths, so a checkout that sorts before `/usr` shared nothing with one after it. Between two such, a file took 8.7 s again, and now takes 0.24 s. That is 6 minutes or nothing, by where CI's checkout is. |
| clang-tidy's heap has huge pages. | 138 s to 115 s on 12 files in turns, and 109 s to 100 s on 8 side by side. |

Lint's being starved at idle priority costs nothing by itself: the cores are busy with other work that must be done. Two builds at once need more memory, at worst about 3.3 GB a core.

## What lost

| Option | Result |
|---|---|
| `-O2` for the sanitizers | With the deciding core alone rebuilt, five runs each of two tests took 36.4 and 34.0 s at `-O1`, and 35.6 and 28.1 s at `-O2`. Three of the ten pairs went the other way. A tenth of the tests is 1,000 core-seconds, and we expect the slower build to take that back. |
| Linking the sanitizers' runtime statically | 6.1 and 5.9 s against 5.7 and 6.1 s, and the same start. |
| `malloc_context_size=2` | 7.4 and 4.6 s, so within the noise. Storing stacks is 3% of a profile, which is flat: 64% instrumented code, 29% the runtime. |
| A smaller quarantine, or no leak check | Not taken, since each checks less. |
| Many tests in one process | Starts are at most 7% of the pass, and a test would lose its own network namespace. |
| A precompiled header of fmt, protobuf and GoogleTest for clang-tidy | 17.7 s to 15.8 s on one test file. Most of its parsing is the project's own headers, which the checks of macros would no longer see if they were precompiled. |
| jemalloc with huge pages for clang-tidy | 99 s, where glibc's huge pages took 100. |
| clang-tidy on unity batches | Not tried. The analyser and some checks look only at the main file. |
| Lint or builds beside the bugs' scripts | Not taken. Those use about a seventh of the cores that they hold, so it is the one large saving left, of up to 4 minutes. But they time packets, and we could not have shown it to be steady. |

## A wrong guess

Our first list had 1,116 of the verdicts' tests twice, and we thought that CI ran them twice. We had started two ctests in one folder at once, and both had appended to the list that they discovered.

## A second look, with whole runs

A developer (a model) read the logs of three whole runs on 32 idle cores, which were not its own. They took 26 minutes with warm caches, and 29 with many files changed; the third was cut short.
It put each test's time from the 29-minute run into a model of ctest's scheduler. **The new whole run is not measured here.** We expect 23 to 24 minutes when warm, so **20 is missed**.

| Pass | Measured, s | Model, before | Model, after | Least possible |
|---|---|---|---|---|
| The builds, before the first test | 119 warm, 295 | | | |
| `sanitize-logic` | 467, 552 | 472 | 418 | 411 |
| `test-most` | 624, 637 | 625 | 629 | 621 |
| `test-hooks` and `test-finds` | 118, 116 | 73 and 41 | 80 | 80 |
| `sanitize-sockets` | 81, 46 | 39 | 39 | 38 |
| `sanitize-hooks` | 95, 102 | 94 | 87 | 86 |

The last column is the tests' times, by the cores that each holds, over 32. It sums to 1,236 s before any build. **So no order of these tests gets under 20 minutes,** and every pass is now within 2% of its least.

| Change | Gain by itself |
|---|---|
| A simulation that `costs.txt` does not know starts early, and the list is new. | 54 s in the model. The real run lost more: a new test of 181 s started last, and ran nearly alone for two minutes. With a list that was one run old, the model gave 485 s without the rule, and 418 with it. |
| The five scripts of `test-finds` run in the kernel's pass, each on four CPUs of its own. | 26 s. They had held the whole machine. |
| The kernel's long tests start first. | 8 and 7 s |

A longer list, of 450 simulations and not 150, gained 3 s when new and lost 37 s when one run old, without the rule. So the rule matters, and the list's length does not.

| Not taken | Why |
|---|---|
| The plain simulations beside the sanitizers' build, with the scripts ordered by their times | 58 s at most, and only when warm. When cold it loses 9 s, and adds 32 tests to the memory of two builds and lint. |
| Faster simulations | Profiles of the six dearest groups are flat: in five, no function has over 13%. The sixth spent about half its time waking a simulated tagger each microsecond, and has since been deleted with its feature. The simulator's queue is 4 to 12% of four of them, and allocates for each timer. Mending that might give 20 s; not tried. |
| Moving scripts to simulated time | A script holds one core, so porting the longest, of 104 s, gains 3 s. The 473 cases together are 305 s. |
| Fewer cores for the page's and the restores' tests, which mostly wait | Up to a minute, but they would share more than they were shown steady with. |
| The sanitized simulations at idle priority beside the scripts | It is the only way to 20 minutes that we see, and would give up to 7. At loads near 80, with twelve scripts on six cores, 2 cases of 365 failed for the load alone. That is too many for CI. |
