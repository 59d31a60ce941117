# A host with many IPv6 addresses omitted the one from which it sends

- **Found by** an independent tester (a model). With IPv4-only directors, two hosts behind IPv6 firewalls got no link.
- **Cause.** The host advertised the first six addresses in the system's order, deprecated ones included.
- **Fix.** The source addresses for the default routes and for the interface's IPv6 subnets come first.
- **Test:** `ipv6_source_address_precedes_deprecated_addresses`.
