#!/bin/sh
# Runs a command in a new network namespace, where no other test can take its ports or see its packets.
exec unshare --net sh -c 'ip link set lo up && exec "$@"' - "$@"
