# A network's name had two forms

**Found by** an independent test of files as people save them.

**How it showed.** A network that was made with a space that does not break, or an accent apart from its letter, could not be named in a file.

**Cause.** Cells were normalised, and paths and queries were not.

**Mend.** `stored_name` looks for the exact spelling, then the normal one, then any that an earlier release made. A new network gets the normal one.

**What failed.** The first mend normalised every name as it was read. An independent test made `east coast` twice with the release before, once with a space that does not break. Removals and loads for that one then went to the other.
Now loads that name such a spelling, in the query or in JSON, wait for the operators' list of networks, and get 503 in an outage. A cell of a CSV file is normalised as it always was, so it cannot name the unusual one of two twins.

**Tests.** `each_of_two_networks_whose_names_differ_in_a_space_is_found_by_its_own`, `a_network_that_was_made_under_another_spelling_is_still_found`, and the end of `a_list_means_the_company_that_has_its_number_and_a_revoked_one_is_shut_out`.
