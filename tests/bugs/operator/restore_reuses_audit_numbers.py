"""A reader has seen entries of the audit trail that a restore then loses. When it goes on from its last number, it must
get the changes made since the restore. With --control the backup has those entries.
"""

# Fixed: N1761

from fleet import CONTROL, main


def scene(f):
    def number_of(name):
        (line,) = (line for line in f.operator("audit").stdout.splitlines() if f'"{name}"' in line)
        return int(line.split()[0])

    f.boot()
    f.operator("backup", "early.cwb")
    f.operator("key", "add", "before")
    seen = number_of("before")
    f.operator("backup", "late.cwb")
    f.stop(*(node for node in f.nodes if node.startswith("ledger")))
    f.restore("late.cwb" if CONTROL else "early.cwb")
    assert f.healthy(40), f.status()
    f.operator("key", "add", "after")
    given = number_of("after")
    return given <= seen, f"the reader had seen entry {seen}, and the next change is entry {given}"


main(scene)
