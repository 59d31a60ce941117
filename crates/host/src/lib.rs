//! Host daemon: sockets, local API, ingest and output.
