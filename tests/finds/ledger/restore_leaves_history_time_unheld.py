"""N2364. After a restore, setting a tenant's time erases its incidents by the backup's withdrawn time for history.

Promise (docs/runbooks.md): "Set each retention time again. Until then it erases nothing." docs/reference/backup.md:
"The time for history comes back into force with the cluster's".

Trigger: the cluster's own time is `forever`, the default. With --control it is 30d. Seconds stand for months."""

# Open: H1112
# Open: N2364
# Shows: by timing
from harness import CONTROL, chain, main, need, say, tampering, wait


def scene(f):
    def incidents():
        return f.incidents("?type=tampering")

    f.chains = chain(function=True)
    f.boot()
    if CONTROL:
        f.operator("retention", "30d")
    f.operator("retention", "15s", "--tenant", "acme", "--yes")
    f.operator("retention", "--history", "20s", "--yes")
    f.harm = tampering(modify=0.1)
    f.traffic()
    need(incidents, 30, "an incident")
    f.harm = tampering()
    f.operator("backup", "monday.cwb")
    f.operator("retention", "--history", "800d")
    f.stop()
    f.change_over(f.restore("monday.cwb").bundles)
    (shown,) = {incident["id"] for incident in incidents()}
    say(f.status().get("problems"))
    f.operator("retention", "15s", "--tenant", "acme", "--yes")
    gone = wait(lambda: all(incident["id"] != shown for incident in incidents()), 55, 1)
    return gone, (
        "expected the incident to stay, since neither the cluster's time nor that for history was set again;"
        f" it {'was erased' if gone else 'stayed'}"
    )


main(scene)
