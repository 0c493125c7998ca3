# Backpressure on large messages

## Problem

One client with 64 threads that each read 16 MiB lost its connection again and again. The node executed every
request of one socket read at once, so 64 requests of 150 bytes became 1 GiB of replies, above the send queue's
limit of 512 MiB. The transport already stopped reading from a connection with a backlog, but that acts only
between reads. Three siblings had the same shape: a client that queues more than 512 MiB of requests, many
clients whose replies together exceed `max_buffer_bytes`, and many clients whose partial requests do.

## Options

| Option | Result |
|---|---|
| A window of reply bytes in the client | Not built. It cannot bound the sum over many clients. |
| Stop delivering the messages of a socket read | Not built. Reads that wait for a lock or a majority are released together later, so delivery is the wrong stage. |
| Reuse the list of requests that wait for image pages | Not built. It is examined again at each step of the log, which is quadratic for deep pipelines. |
| A queue per connection in front of execution, and a drain call from the transport (chosen) | See below. |

`Connection::check_send_capacity` is the one new primitive. The node's `OutputGate` and the client's `AttemptGate`
both wait on it without locks. Input and output have separate shares of `max_buffer_bytes`: with one share, a client
whose requests fill it could not read the replies that the server waits to send.

A stopped reader keeps its share, so a rule must take it back. A stalled peer is closed only while somebody waits for
memory, and a peer that moves any byte per second never is.

## Result

`tests/integration/test_backpressure.py` runs each shape against 256 MiB of buffers and requires that no request needs a
second attempt. 48 concurrent reads of 16 MiB take 1.2 to 1.7 s on a busy 32-core VM.
