"""H217. Taking a healthy standby off a quiet chain tells the tenant that the function was unwatched for many seconds.

Promise: networks.md, "These changes leave no gap".
Trigger: the chain falls quiet, as the manual asks ("Stop sending it traffic"), and 25 s later the standby is taken
off the list. No tap has any trouble. The control keeps the standby.
"""

# Open: H217
# Shows: by timing
import time

from harness import CONTROL, firewalls, main, seconds, unknown


def scenario(lab):
    chain = firewalls(lab)
    lab.apply(chain("fw", "fw2"), wait=True)
    traffic = lab.traffic("west", 2)
    start = lab.warm()
    traffic["rate"] = 0
    time.sleep(25)
    if not CONTROL:
        lab.apply(chain("fw"))
    time.sleep(3)
    traffic["rate"] = 400
    gaps = [
        (each["reason"], each.get("where"), round(seconds(each["last_time"]) - seconds(each["first_time"]), 1))
        for each in unknown(lab.settled(start))
    ]
    warnings = [each["summary"] for each in lab.incidents() if each["severity"] == "warning"]
    return (
        not gaps,
        f"expected no record of unknown contents; came {gaps} (reason, place, seconds), and the warnings {warnings}",
    )


main(scenario)
