# A new route never crossed two relays

- **Found by:** an independent tester (a model).
- **How it showed:** two private hosts each reached one of two relay nodes. A new subscription between them was shed with `no_link`, although an existing one kept that path.
- **Cause:** the planner added only relays that have a link to the tree.
- **Fix:** a relay without such a link joins below a further relay. Three in a row are not searched.
- **Test:** `a_new_route_crosses_two_relay_nodes_if_each_end_reaches_only_one`.
