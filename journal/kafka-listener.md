# Only appends overlap on a connection

## Problem

Replies must leave in request order, though key look-ups finish in any. A fetched reply holds opened values, which an erasure can overtake while a slow client leaves it unread.
And one client must not cost a node unbounded memory.

## Options

| option | fault |
|---|---|
| One request at a time, as Kafka does | A producer's five batches in flight would each wait for the last one's key look-up and sync. |
| Overlap everything | Sixty-four pipelined fetches would hold a gigabyte of opened events for one client. |
| Overlap appends alone; anything else waits until earlier replies have left the process | Chosen. |

This was reasoned, not measured: the others weren't built.

A fetch's events are released to the socket at the last moment, and checked again each second while they are unsent. Bytes that are half sent can't be masked, so the connection is closed.
Bytes already with the kernel can't be recalled.

## Bounding a request

A frame's size isn't its cost: three bytes of Produce decode to an object of about a hundred. So the decoder also counts fields. Memory for a large request is reserved
before any is allocated, and held until its handler ends, even if the client has gone.

## Producer ids

They are 63 random bits, not blocks from the controller, so producers can start while it is down. With a million producers on one partition, the chance of any two sharing an id is
about 5 in 100 million.
