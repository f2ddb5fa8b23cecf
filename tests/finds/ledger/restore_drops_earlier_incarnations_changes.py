"""N2644. A restore drops a named backup's tenant without a word, if another source is of a later restore.

Promise (docs/reference/backup.md): "Copies conflict if each holds something that the other lacks, as when a cluster
has run on from an older snapshot or backup", and `restore` then refuses.

Trigger: the first restore names only Monday's backup. With --control it names Tuesday's too. The chain is idle."""

# Open: N2644
# Shows: by timing
from harness import CONTROL, main


def scene(f):
    f.boot()
    f.operator("backup", "monday.cwb")
    f.operator("tenant", "add", "bolt")
    f.operator("backup", "tuesday.cwb")
    f.stop()
    f.change_over(f.restore("monday.cwb", *["tuesday.cwb"] * CONTROL).bundles)
    f.operator("tenant", "add", "coil")
    f.operator("backup", "wednesday.cwb")
    f.stop()
    done = f.restore("tuesday.cwb", "wednesday.cwb", check=False)
    if done.returncode != 0:
        return "group 0 conflict" not in done.said, done.said
    f.change_over(done.bundles)
    tenants = [tenant["name"] for tenant in f.must("/v1/operator/tenants")["tenants"]]
    return "bolt" not in tenants, f"expected a refusal, or both backups' tenants; it exited 0, and left {tenants}"


main(scene)
