#!/usr/bin/env bash
# Policy sends only TCP through the IPS, and the chain leaves out what the functions say to their neighbours.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/../provider.sh"

# shellcheck disable=SC2119
build_provider
inside fw ip rule add not ipproto tcp iif a table 7
inside fw ip route add default via "$(address 4)" table 7
{
  head_of_chain && one_tagger && one_exit && echo 'select = ["not net 198.19.100.0/24"]' && the_firewall
  one_function ips s3 3 && echo 'select = ["tcp"]'
  one_function dpi s4 4 && echo 'select = ["tcp", "udp", "icmp"]'
} | apply
start ips ping -nq -i 0.05 "$(address 1)"
start_traffic
honest "UDP goes past the IPS" sleep 8
caught s2 "iifname fw ether daddr set $(mac 1)" "reroute dpi"
