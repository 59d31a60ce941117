# After a lasting decrease, a host can keep the rate that its broadcast needs

**Found by** an independent tester (a model). A queue on the host's own interface fell from 25 to 12 Mbps. In 2 of 4 runs, a TCP broadcast of 6 Mbps kept only 84 or 90% of its rate. With the queue in the router, it kept all.

**Cause.** Not traced. TCP may yield to a local queue before that grows, so that the estimator sees no overload.

**Fix.** Open; none was tried.

**Test.** None: the simulator has no local queue.
