# N63: a small tunnel's packets are readdressed or unwrapped, and are clean

Status: fixed

**Found by.** A tester (a model), on the released program.

**How it showed.** One packet with two new outer addresses, one unwrapped, or one tunnel's 30 sent to a stranger each
gave exit 0.

**Cause.** If all of one wrapping's packets changed, that counted as a way of capturing, even if they were one.

**Fix.** The rule of F98: the habit is of the whole capture. One packet is `modify`, and 30 are `not_captured`.

**Test.** `Accounting.ASmallTunnelThatChangesIsNoHabit`.

**Cost.** As F98.
