# A failed host kept recording in the crew's lists

- **Found by** an independent tester (a model). A killed host's recording incident lasted until it returned, and it then showed the previous take's directory. When the last hosts were killed, they stayed `recording`.
- **Cause.** Only a host or its successor ended what it had reported, and no host is left to declare the last ones down.
- **Fix.** What a host has reported ends when it goes down. A recording is `waiting`, without a directory, also while no host of its session reports.
- **Test:** `a_recording_ends_when_its_host_fails`.
