# Unity builds

**The problem.** Building everything, tests included, took 147 CPU-minutes from an empty cache (one run, 32 cores of a shared VM). Any change in `proto/` cost most of that again.
A review of ee3e5331 had found that the front end takes 58% of a small file's time, mostly on the same headers (not our run).

**What we built.** Each folder's files are compiled eight at a time. Everything then took 61 CPU-minutes, and the build folder 2.0 GB in place of 3.8, with thin archives and compressed debug data.

| Option | Result |
|---|---|
| Batches by library | The lab's subfolders share private names: 400 errors in one library. |
| **Batches by folder** | About 60 private names had to change, in the product and the lab. |
| Renaming in the tests too | Each test file has its own `kPort` and `Story`. A namespace for the file costs one line, so we did that. |
| Precompiled headers | The review measured 15%. Not tried. |

**What we did not foresee.**

- Adding a file moves the later ones into other batches. So we checked each folder as one batch, and a clash can only come from a new name.
- Two classes of the lab were both `cw::lab::Readings`, which broke the one-definition rule unnoticed.
- GCC's `-Wmaybe-uninitialized` fired on sound code once a callee was in the same batch, and would come and go with the batches. It is off, and clang-tidy's analyser does that job.
- clang-tidy needs one command for each file, and a batch hides a missing include. The `lint` preset has no batches, so it serves both.
- A batch names its files by absolute path, so ccache misses in its direct mode across checkouts. It still hits after preprocessing, given `-ffile-prefix-map`.
- We broke one dependency. `OBJECT_DEPENDS` on the file that embeds the kernel programs does not pass to its batch, so a change in a program alone was not linked in. A developer (a model) lost time on that before ee0b66ce mended it.

On an idle machine of 32 cores, `make` went from 242 s to 95 s, in one run each. The first had the packages to install too, so the gain is overstated.
