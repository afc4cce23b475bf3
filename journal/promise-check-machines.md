# The history check on separate machines

## Question

On one machine, a killed process keeps its page cache, a partition is a relay that drops datagrams, and all commands share one clock. Do the promises
also hold when virtual machines lose their unsynced writes, are cut off from each other in one or both directions, and are replaced by empty ones?
Does the check notice it if the product omits its fsyncs?

The smallest network that answers this has 10 machines: 3 origins, so that a majority survives one loss, 2 parents and 2 edges, so that each tier has an alternative,
a publisher, and 2 clients, so that one can observe what the other has missed.
