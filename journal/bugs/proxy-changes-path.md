# A host's reports were lost after its proxy had changed its path

**Found by:** The fault campaign (seed 43005133). Subscriptions stayed `staged` for 3.5 s, because no adoption of one publisher reached the directors.

**Cause:** Its proxy forwarded the `Hello` through a further peer, and later requests on its own direct connection, which had recovered. That replica did
not know the connection. Updates still arrived on the first path, so the host saw no failure until that replica closed the idle connection.

**Fix:** A proxy that forwards a host's request on another path than the previous one tells that host, which connects again.

**Other option:** A timeout for pongs would end connections whose pong waits behind a large snapshot.

**Cost:** One more peer message, so the wire protocol changes.

**Test:** `a_host_reconnects_when_its_proxy_returns_to_a_direct_connection`, and the stored schedule `proxy-changes-path-43005133`.
