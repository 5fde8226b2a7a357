# The simulation's timeout for redundancy also timed rebalancing

Seed 720058 of `TestSchedules` failed with "2m0s passed before the data has full redundancy", although every slot was online.

The first guess was a move that was stuck after the metadata recovery of that schedule. The log refuted it: 42 slots had moved in those two minutes, with gaps of at most 7 s.
The schedule had left four empty drives in one site. Ten groups allow two moves at a time, and each waits for the open extents of its group, which took about 5 s.

The check required that no move was running, so its timeout limited the number of moves, which the schedule determines. It now has three parts:

1. The data has full redundancy within the same two minutes, whether or not slots move.
2. A move ends at least once a minute, and the moves last over two minutes only while at most a quarter of all slots have moved. That detects a stuck move and an [oscillation](bug-rebalancing-oscillates.md).
   A limit of a quarter at any time was wrong: in seed 720238, new drives received 73 of 288 slots within a minute.
3. If any slot has moved since the start of the first part's last check, every block is read again.
