#!/usr/bin/env bash
# An active and a standby firewall share an address by VRRP. The active one then dies with its server.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/../provider.sh"

# vrrp GUEST PRIORITY
vrrp() {
  printf 'vrrp_instance fw {\n interface a\n virtual_router_id 7\n priority %s\n virtual_ipaddress {\n %s/24\n }\n}\n' \
    "$2" "$(address 20)" >"$1.conf"
  start "$1" keepalived --dont-fork --log-console --no-syslog --vrrp -f "$work/$1.conf" -p "$work/$1.pid" -r "$work/$1-vrrp.pid"
}

is_active() { inside "$1" ip address show dev a | grep -F "$(address 20)/"; }

fail_over() {
  kill "$active"
  await "the standby" is_active fw2
  sleep 4
}

lose_server() {
  kill "${supervisors[s2]}"
  inside s2 ip link set eth0 down
  sleep 12
}

build_provider witness:s5
guest fw2 s5 6 3
firewall fw2
vrrp fw 200
active=$!
await "the active firewall" is_active fw
vrrp fw2 100
steer edge 20
{
  head_of_chain && one_tagger && one_exit && echo 'select = ["not vrrp"]'
  function_of fw fw:s2:2 fw2:s5:6 && firewall_rights
  one_function ips s3 3 && one_function dpi s4 4
} | apply
start_traffic
honest "active and standby" sleep 5
honest "the failover" fail_over
honest "the old server is dead" lose_server
caught s3 "iifname vx0 drop" "drop fw[s5]>ips"
