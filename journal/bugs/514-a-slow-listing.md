# A slow list kept a prepared agent from signing in an outage (finding 214)

**How it showed.** An independent tester of the clients suspected it from the code, and a simulated test then showed it.

**Cause.** A list that began before the process had a range, and ended after it had prepared, noted its older floor over the newer. An earlier process's grant then looked like a rival's, so the next bid waited for the operators.

**Mend.** The noted floor only rises.

**Test.** `a_slow_listing_does_not_keep_a_prepared_process_from_signing_in_an_outage` in `client` fails without the mend.

**Cost.** None.
