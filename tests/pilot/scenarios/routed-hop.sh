#!/usr/bin/env bash
# A server routes the packets to its function, as with OVN or Calico.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/../provider.sh"

# shellcheck disable=SC2119
build_provider
inside s4 sysctl -qw "${quiet_router[@]}" net.ipv4.conf.br0.{send_redirects,rp_filter}=0
inside s4 ip link set br0 address "$(mac 40)"
inside s4 ip address add "$(address 40)/24" dev br0
inside s4 ip rule add iif br0 table 7
inside s4 ip route add default via "$(address 4)" table 7
announce s4 40
steer ips 40

{
  head_of_chain && one_tagger && one_exit && the_firewall && one_function ips s3 3
  one_function dpi s4 4 && echo 'routed = true'
} | apply
start_traffic
honest "a routed hop" sleep 8
caught s4 "iifname vx0 $alter" "modify ips>dpi"
