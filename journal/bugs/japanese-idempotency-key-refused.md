# A command refused a Japanese idempotency key

**Found by** an independent tester (a model). It said only "failed to parse header value", although the API accepts UTF-8.

**Cause.** The HTTP library converts a string to a header value only if it is ASCII.

**Fix.** The client passes the bytes. A control character gets an error that names the key.

**Cost.** None.

**Test.** `an_idempotency_key_may_be_in_any_script`.
