#!/usr/bin/env bash
# The tenant has a second way in and out, on another server.
# shellcheck source=tests/pilot/provider.sh
source "$(dirname "$0")/../provider.sh"

build_provider tagger:s5 exit:s5
second_edge dpi
{ head_of_chain && two_edges && the_firewall && one_function ips s3 3 && one_function dpi s4 4; } | apply
ask client2
start_traffic
honest "two entries and two exits" sleep 8
caught s5 "iifname edge2 $alter" "modify tagger[s5]>fw" client2
