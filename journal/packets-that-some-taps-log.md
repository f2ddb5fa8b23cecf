# Packets that only some taps log

To be written.
