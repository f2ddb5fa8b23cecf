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
