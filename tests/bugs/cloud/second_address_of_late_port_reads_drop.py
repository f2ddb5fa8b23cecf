"""A machine also uses a second Ethernet address, as for VRRP or a nested container, which a chain without `mac own`
allows. It starts again on a new tap device while its server's taps stand still for half a second, and talks at once.

Every datagram and answer arrives, so no link may be accused. With --control it uses the address of its row.
"""

import pathlib
import re
import signal
import time

from harness import Job, Tap, echo, findings, main, tally
from testbed.script import CONTROL, paced


def live(cloud, is_late):
    if is_late:
        cloud.send_signal("s2", signal.SIGSTOP)
    machine = Tap("s2", "vm0", 10)
    machine.number = 10 if CONTROL else 50
    cloud.locate(machine.number, "s2", "vm0")
    if not is_late:
        cloud.port("wait", "guest", "s2")
        time.sleep(4)
    answers = 0
    for serial in paced(200, 3):
        machine.send(b"number %d %d" % (serial, is_late), to=7, ident=serial)
        answers += sum(b"number" in frame for frame in machine.read())
        if serial == 50:
            cloud.send_signal("s2", signal.SIGCONT)
    time.sleep(0.5)
    assert answers + sum(b"number" in frame for frame in machine.read()) == 600, "the machine missed answers"
    machine.close()


def job(cloud):
    cloud.apply(switched=False)
    settings = pathlib.Path("acme.toml")
    settings.write_text(re.sub(r" mac [\w:]+", "", settings.read_text()))
    cloud.cw("chain", "apply", "--wait", settings)
    cloud.put("guest", "s2", "vm0", 10)
    Job("out0", echo)
    live(cloud, False)
    time.sleep(4)
    live(cloud, True)
    verdicts = cloud.verdicts()
    found = {name: count for name, count in findings(verdicts).items() if ">" in name}  # ARP ends inside fw.
    return bool(found), f"all arrived; the findings are {found}; {tally(verdicts)}; critical: {cloud.critical()}"


main(job)
