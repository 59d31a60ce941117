# The Stream Deck examples failed on real directors

**Found by** an independent tester (a model). curl refused the self-signed certificate.

**Cause.** The examples omitted the pin, and worked only with the plain HTTP of `trackmesh up`.

**Fix.** They take the pin from the directors' address.

**Test.** `the_curl_examples_of_the_manual_reach_a_director_with_tls` runs them as written.
