# U30: On 750 servers, outside faults, timely coverage was 92.4% and 0.6% of verdicts took over 2 s.

Status: open
Class: LATE

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

On 750 servers, outside faults, timely coverage was 92.4% and 0.6% of verdicts took over 2 s. The hosts stole time.

**How to see it.** the `fleet` command in the source

**Test.** None can run on one machine. It took 750 servers on cloud hosts that stole time, and no test may check speed.
