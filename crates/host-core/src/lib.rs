//! Publishing, forwarding, repair, delivery and edit decisions of a host.
