# G31: five alerts cannot fire at Prometheus' default scrape interval

Status: fixed
Class: OTHER

**Fix.** Their windows are 3 minutes, not 1, so they hold at least two samples. `ConnectionsRefused` waits 4 minutes, so one refusal still raises nothing.

**Test.** `AlertRules`, whose last case scrapes once a minute.
