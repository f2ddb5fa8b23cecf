# N8065: With six stacked devices beneath a `tx` point, held frames were lost and the link was accused.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs of e2e307a6. The figures of how it showed are that model's, not our own runs.

**How it showed.** On [R804](R804-deep-stack-loses-held-frames.md)'s seven devices, with only the point moved. Each lost frame read `drop at tagger>fw`. 0.7.0 has it too.

| Point | Burst | Lost of 100,000 |
|---|---|---|
| Top | 200 | 55; 214 (0.7.0: 3,814) |
| Top | 1,000 | 11,771 |
| Middle | 200; 1,000 | 0; 19,388 |
| Top of six or five devices | 1,000 | 0; 0 |
| Top, with nothing held | 200; 1,000 | 0; 0 |

**Cause.** Linux's limit on nested sends counts the devices above the point, the hold's own sends, and the devices beneath. `survey_sent` reads only `upper_level`.

**Fix.** The rule counts both `upper_level` and `lower_level`: nothing is held at a `tx` point in a stack of over five interfaces. A bridge's height is that of its deepest port, which is cautious.

**Cost.** Such a chain needs a neighbour to be clean, also in a stack of six, which lost nothing from the top. A survey reads one more byte.

**Not covered.** By reading, tunnels that name no `dev` and `mirred` redirects nest too, and are in neither number. It takes about seven sends in all, and nobody has shown it.

**Test.** `SentShapeTest.N8065_*`. `tests/bugs/plane/stack_beneath_the_point_loses_held_frames.py` lost none of 100,000, also with `--at 3`. It has no mark, since it takes real timing and has not had 20 runs under load.
