# The test of a scene that does not fit failed now and then

**Found by** repeating the browser tests under load: it failed in 2 of 44 runs.

The test added a host and then stored a scene in a tab that was already open. A refresh from before the change could end after the
view had opened, so the change appeared within 400 ms of the click. The console then rightly asked "Store them anyway?", which the test dismisses.

**Fix.** The test reloads the tab after its change. A failed save now names the questions that the console asked.
