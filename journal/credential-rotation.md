# A read-only credential, and rotation without a stop

## Read-only

The token is an HMAC of the client token. An existing `cluster.pem` therefore verifies it without a migration, and so does the proxy of a client
host, which has only `client.pem`. An independent token would have needed new files on every server first.

The primary refuses a prepare with `is_update`; validation already rejects a modifying item without that flag. One comparison had been written as
"is the client credential" and meant "is not the cluster credential". It would have let a reader add failure entries.

## Rotation

| Option | Result |
|---|---|
| Three rounds of copying: accept the new, use the new, drop the old | Needs no negotiation, but every round must finish everywhere before the next. Not built. |
| **Two rounds, with the generations in the TLS server name** | Chosen. The server presents the newest certificate that the client lists, so any order of hosts works. |

The client sends the token that belongs to the presented certificate. Otherwise the holder of a leaked old key could pose as a server during the
rotation, and collect the new token.

Connections that were opened earlier must not outlive a leaked generation. Closing them all would close every link between hosts, and a primary that
loses all its followers at once is deposed. Instead each end proves the new generation inside the connection, in one TLS record. The proof is an HMAC of a
secret that TLS exports, and not the token, because the other end is authenticated only by the old generation. The same secret marks the record, so that stored data cannot imitate it. An ordinary
record costs one comparison of its length.

A resumed connection sends the token of its ticket's certificate. A ticket from a server that has only the old generation could thus fail for good after the retirement, so a
client keeps only tickets of its newest generation.

Processes poll the file's `stat` once a second. A signal would not reach library clients, and `inotify` allows 128 instances per user by default.

`tests/promises/test_credential_rotation.py` rotates under load across namespaces with proxies: no error, no election and no closed link.
