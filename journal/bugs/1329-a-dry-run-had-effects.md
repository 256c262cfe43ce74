# A dry run cancelled loads, and passed what the real request refused

**Found by** an independent test of bad input.

**How it showed.** `DELETE /v1/loads/500?dry_run=true` cancelled the load, and the like removed a standing bid. A dry run of loads or postings got 200 where the real request got 409 or 422.

**Cause.** A route without a `Query` extractor dropped any query. The dry runs returned before the function that has the checks.

**Mend.** One layer refuses any option that a route's OpenAPI description lacks, so a new route is strict from the start. A dry run takes the real request's steps, the quota's too, and leaves out only those that reserve, sign or write.

**Other ways.** An extractor on each route is what had been forgotten.

**Cost.** A stray option gets 400. A dry run asks the operators, and needs the same flags as the real request.

**Test.** `slips::requests::every_route_refuses_an_option_that_it_does_not_know` and `a_dry_run_is_refused_as_the_real_request_is_and_keeps_nothing` (cli).
