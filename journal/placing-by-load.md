# Placing logs by load

**Problem.** At full size the promoted site had a write p99 of 19 s. Logs were counted by node, and its four busiest hosts each had six logs where the mean was 4.6.
