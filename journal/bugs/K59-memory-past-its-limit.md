# K59: a verifier can outgrow `memory_mib`

Status: open

**Found by.** The project's own documents admitted it.

**How it showed.** `lab/storms.py`: 1.46 GB with a limit of 1,024 MiB.

**Cause.** Not traced on that run. A chain counts toward the limit only between steps, and only once it holds 4 MiB, so many light
chains are not counted at all.

**Fix.** Nothing was tried: the bugs of grade 1 came first.

**Test.** `FloodMemory.Open_K59_IfALinkSwallowsIt`, expected to fail. It shows the uncounted memory on one chain with a small
limit; with 8 MiB that chain stayed within it.

**Cost.** None.
