# Running the tests in less time

All figures are from one shared machine of 32 cores, at loads of 25 to 90.

The tests took 572 s, most of it in clusters that ran one at a time, lest two choose the same port. A network namespace for each test
ends that need. Four at a time, the 256 tests that use real sockets took 130 to 150 s, and passed in 11 runs of 11.

- **A namespace does not part everything.** Arrival stamps are switched on for the whole host ([late-stamps.md](late-stamps.md)). All devices
  that are down share one queue, and a recent Linux tells a CPU that meets another there that its frame was sent. Two copies of one test each
  lost a packet in the same microsecond, so those now take turns.
- **The spin model ran twice.** Under the sanitizers it was the longest test, at 183 s, and it runs none of the product's code. It now runs
  once. `-O2` and a larger hash table took it from 150 to 113 s.
- **clang-tidy needs about 10,000 core-seconds** when nothing is remembered. A file takes 5 to 7 s to parse and 6 to 15 s more to match, with no
  check over a tenth of that, so no check was dropped. Running it beside the tests would save two minutes at most, and disturb their timing.
- **A minimal Debian, made by `debootstrap`,** found one missing package: `xz-utils`.

On two cores, `make test` passed at `e7eabf8`, in 48 minutes after its build.

The sanitizers' run gives up on a test after 1,500 s, and no longer 600. Its slowest test takes 200 s on a quiet machine and took 386 s on a busy one, and two passed 600 s
at idle priority beside other builds. That limit only ends a hang: no test checks speed.

## Under 15 minutes

CI took 39 minutes, 18 of them in the scripts of bugs, which ran eight at a time on a mostly idle machine.

**What the tests need.** Each of the 433 scripts was timed at 207f277, 14 at once on six cores, with compilers on every core at idle priority. They take about 8,500 s of real time and 1,250 s of CPU,
and all but two that no longer show on this kernel passed. So ctest now counts in halves of a core: a script takes 1, a test that only computes 2, one with sockets 4, and a cluster under the lab's load 8, as before.
One pass with weights was chosen over a pass for each kind, so that one kind's long tail overlaps the others.

Dense is not the same as starved. With eight other developers' tests on the same cores, at a load of 80, 10 scripts failed that passed when run again with half a core each. CI needs its machine to itself.

| Tried | Result |
|---|---|
| A precompiled header of the standard library, fmt, Boost and protobuf | Five files took 21.4 s without and 18.3 s with it. GCC's time goes to instantiating templates, and the header is 186 MB for ccache to hash. Dropped. |
| Unity builds | Not tried. The anonymous namespaces of one folder share many names, and every edit would rebuild a folder. |
| clang-tidy 22 in place of 19 | Four files took 19.3 s, not 36.7 s, since it no longer matches inside system headers. Taken. Eight checks that 19 did not run object to what is done on purpose, and are off. |
| Lint at idle priority beside the sanitizers | Taken. It fills the cores that their last long tests leave. |
| Either of them beside the main tests | Not taken. It would save about two minutes, and those tests time packets. |

**A wrong belief.** The Makefile said that checkouts in different folders share what they have compiled. They shared nothing: with `-g`, ccache hashes the working folder, and nine checkouts had 0 hits
in 4,466 calls. `CCACHE_NOHASHDIR` mends it. A fresh clone on a machine that has built the same sources then builds in about half a minute.

**Where it stands.** On a quiet machine with warm caches, two runs took 0.6 minutes to build and 5.4 to test, and the sanitizers 8.5 more. Each run failed one test of 3,633. The first was a race in a script
([test-reviews.md](test-reviews.md)). In the second, a tagger called its CPU saturated where the test wanted another reason for holding nothing. Linux counts saturation for the whole machine, so the likely cause is another test's
flood. The kernel's tests now run alone, and a script gets a whole core. No test's limits changed.

That gives back an estimated four minutes, so 15 is missed, and by more with cold caches. The sanitizers are now the longest stage: about 6,000 core-seconds, with a few simulations of over 200 s that start late.

**The kernel's tests side by side.** They grew to 296, and one at a time they took 172 s, and 217 s more under the sanitizers. We had read the cause wrongly: Linux counts saturation for each CPU, not for the machine.
So they now have a pass of their own, in which ctest gives each four CPUs that no other has. In CI they then took 43 and 49 s. The core's exhaustive histories, 130 s under the sanitizers, had started last, and now start early.
