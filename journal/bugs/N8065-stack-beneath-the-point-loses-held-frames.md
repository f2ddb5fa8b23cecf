# N8065: With six stacked devices beneath a `tx` point, held frames are lost and the link is accused.

Status: open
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

**What was tried.** Nothing: it was found minutes before the last tests. The likely fix adds `lower_level` less one to that depth. A bridge's is that of its deepest port, which is cautious. By reading, tunnels that name no `dev` and `mirred` redirects nest too, and are in neither number.

**Test.** `tests/bugs/plane/stack_beneath_the_point_loses_held_frames.py`, with `--at 3` for the middle. It has no mark, since it takes real timing and has not had 20 runs under load.
