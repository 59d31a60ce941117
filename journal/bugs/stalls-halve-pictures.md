# Stalls of 6 s left pictures small for 20 s more

- **Found by** an independent tester (a model). After two stops of the stage of 300 ms, pictures had half their width for 10 s. After 6 s of
  machine stalls they had a quarter for 10 s, and half for 10 s more.
- **Cause.** Any job that was 200 ms old counted as a lack of CPU time, and each step back to the full size took 10 s, however short the overload was.
- **Fix.** A job's longest single wait does not count, since smaller pictures would not have shortened it. A reduced size and a withdrawal of
  the renditions end 1 s after their last evidence. Each relapse doubles that, up to 16 s.
- **Cost.** A stage that really lacks CPU time tries the full size after 2, 4, 8 and then every 16 s, instead of every 10 s.
- **Tests:** `stalls_of_the_stage_do_not_reduce_the_size`, `repeated_overload_reduces_the_size_until_the_stage_keeps_up`,
  `a_stage_that_lacks_cpu_time_at_the_full_size_tries_it_ever_less_often`.
