"""A watched tap device is renamed, and stays watched. Then its row is put again with `--host-mac` added.

The interface runs, shows the guest and has the tap's mark for the row's name. So the port must be watched or blind,
and its honest packets must get no finding. With --control the interface keeps its name.
"""

import time

from harness import Job, Tap, echo, findings, mac, main, sh
from testbed import script
from testbed.script import CONTROL, paced


def job(cloud):
    cloud.apply()
    cloud.put("guest", "s2", "vm0", 10)
    machine = Tap("s2", "vm0", 10)
    cloud.port("wait", "guest", "s2")
    cloud.locate(10, "s2", "vm0")
    Job("out0", echo)

    def talk():
        for serial in paced(200, 11):
            machine.send(b"number %d" % serial, to=7, ident=serial)
            machine.read()

    talking = script.thread(talk)
    time.sleep(4)
    if not CONTROL:
        sh("ip link set vm0 name other0", "s2")
    time.sleep(1)
    cloud.port("wait", "guest", "s2")
    cloud.put("guest", "s2", "vm0", 10, "--host-mac", "fe" + mac(10)[2:])
    talking.join()
    found = findings(cloud.verdicts())
    return bool(found), (found, cloud.states())


main(job)
