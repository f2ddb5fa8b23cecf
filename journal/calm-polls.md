# Calm polls
