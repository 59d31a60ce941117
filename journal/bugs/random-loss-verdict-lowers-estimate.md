# A verdict of random loss could lower the estimate for good

- **Found by** an independent tester (a model), as a lead: once in about 140 slow periods, an estimate stayed at 3.6 of 25 Mbps for 30 s. That run was not
  reproduced, so this cause is inferred from the code.
- **Cause.** The verdict restores the estimate from before its trial. If the limit had returned meanwhile, that was a decrease, and no probe was scheduled any more.
- **Fix.** The verdict only raises the estimate.
- **Test:** `verdict_of_random_loss_does_not_lower_an_estimate_that_has_risen_since`.
