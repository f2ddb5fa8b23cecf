"""What every script that runs the real programs needs. A folder of scripts adds only its own layout of a cluster."""
