# A failed host kept recording in the crew's lists

- **Found by** an independent tester (a model). A killed host's recording incident lasted until it returned, and it then showed the previous take's directory. When the last hosts were killed, they stayed `recording`.
- **Cause.** Only a host or its successor ended what it had reported, and no host is left to declare the last ones down.
- **Fix.** A host's recording ends when it goes down, unless it reports a lasting fault. A recording is `waiting`, without a directory, also while no host of its session reports.
- **Regression.** The first fix ended every incident of a host that was down. An independent tester (a model) cut a host off from its peers only, and its freeze of 12 s was listed with 0.6 s.
- **Limit.** Such a host that reports no fault is taken to have stopped recording, until it is up again.
- **Tests:** `a_recording_ends_when_its_host_fails`, `the_freeze_and_recording_of_a_host_that_has_lost_only_its_peers_go_on`.
