#!/usr/bin/env bash
# A sensor gets copies of what the firewall lets through, from a mirror on its server.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/../provider.sh"

build_provider witness:s2:sensor
host sensor
inside s2 ip link add sensor up type veth peer name a netns "$prefix-sensor"
inside sensor ip link set dev a up
inside s2 tc qdisc add dev sensor clsact
inside s2 tc qdisc add dev vx0 clsact
inside s2 tc filter add dev vx0 egress prio 10 protocol ip u32 match ether dst "$(mac 3)" \
  action mirred egress mirror dev sensor
{
  head_of_chain && one_tagger && one_exit && the_firewall
  printf '[[chain.function]]\nname = "ids"\nwitness = "sensor"\nenters = ["sensor:tx"]\nmirror = true\n'
  one_function ips s3 3 && one_function dpi s4 4
} | apply
start_traffic
honest "a sensor on a mirror" sleep 8

inside s2 tc filter add dev vx0 egress prio 9 protocol ip u32 match ip dport 6090 0xffff classid 1:1
caught s2 accept "drop fw>ids"
