#pragma once

#include <sys/types.h>

#include <map>
#include <nlohmann/json.hpp>
#include <string>

namespace cw::lab {

// Counters that only rise, by name.
using Totals = std::map<std::string, double>;

// This machine's, since it started. In CPU seconds: "user", "system", "softirq", "stolen", "disk_wait" and
// "idle". In seconds: "disk_busy". In bytes: "disk_written", and "sent" through its cards.
Totals machine_accounts();

// Those of a process's present threads. In seconds: "user", "system", and "queued" for a core. And "runs",
// the times that one was given a core.
Totals process_accounts(pid_t pid);

// The mean, median, p90 and p99 of a histogram, in ms. `delays` has the count up to each bound, by that bound
// in seconds as Prometheus writes it, and the "sum". Within a bucket, delays are taken to be even.
nlohmann::ordered_json delay_figures(const Totals& delays);

}  // namespace cw::lab
