# The whole job on 1,000 node processes

## The question

The simulator runs 1,000 nodes, but charges nothing for a packet, a handshake or a queue. Is every answer right over real sockets, and is any node a hub?

One machine can't say: 1,000 JVMs need well over a terabyte of memory. On one-core machines a log node under load took 0.3 of a core, and its network about as much.
So the run has 984 log nodes, twelve to an eight-core machine, beside nine key shards, four keepers and three controllers on machines of their own. It migrates 100 million events, with a storm.
